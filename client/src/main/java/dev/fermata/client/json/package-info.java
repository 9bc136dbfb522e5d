/**
 * Turns Java values into the JSON that a workflow would write for them, and back. Start at {@link
 * dev.fermata.client.json.JsonValues}. It knows nothing of HTTP.
 */
package dev.fermata.client.json;
