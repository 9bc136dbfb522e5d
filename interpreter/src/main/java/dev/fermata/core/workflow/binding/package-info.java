/** Turns a program's records into JSON and back. Start at {@link Encoder} and {@link Decoder}. */
package dev.fermata.core.workflow.binding;
