/**
 * What a workflow's author imports. Start at {@link Workflow} and {@link Flow}.
 *
 * <p>Tuples, inputs, requests and answers are records, and travel as JSON. Their components, and a
 * workflow's result, may be strings, booleans, numbers, enums, {@code UUID}s, the types of {@code
 * java.time}, other records, sealed interfaces of records, and lists, sets, optionals and maps of
 * those.
 */
package dev.fermata.api;
