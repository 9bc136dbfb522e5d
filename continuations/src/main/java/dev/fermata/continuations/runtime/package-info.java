/**
 * Runs rewritten code. A host uses {@link dev.fermata.continuations.runtime.Continuation} and
 * {@link dev.fermata.continuations.runtime.Halt}; the rest is public so that programs' rewritten
 * methods can call it.
 */
package dev.fermata.continuations.runtime;
