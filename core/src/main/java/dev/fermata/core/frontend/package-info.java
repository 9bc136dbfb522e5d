/**
 * What clients can ask of any node, apart from how they say it: the gateway turns HTTP into calls
 * of {@link dev.fermata.core.frontend.ClientService}. It keeps nothing between requests.
 */
package dev.fermata.core.frontend;
