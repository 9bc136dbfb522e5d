/**
 * What a workflow's author imports. Start at {@link Workflow} and {@link Flow}.
 *
 * <p>Tuples, inputs, results, requests and answers are records, and travel as JSON. Their
 * components may be strings, booleans, numbers, enums, {@code Instant}s, {@code Duration}s, other
 * records, and lists, sets, optionals and string-keyed maps of those.
 */
package dev.fermata.api;
