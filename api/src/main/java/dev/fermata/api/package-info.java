/**
 * What a workflow's author imports. Start at {@link Workflow} and {@link Flow}.
 *
 * <p>Tuples, inputs, requests and answers are records, and travel as JSON. Their components, and a
 * workflow's result, may be strings, booleans, numbers, enums, {@code Instant}s, {@code Duration}s,
 * {@code LocalDate}s, {@code UUID}s, other records, and lists, sets, optionals and string-keyed
 * maps of those.
 */
package dev.fermata.api;
