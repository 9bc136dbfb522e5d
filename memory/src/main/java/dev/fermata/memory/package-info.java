/**
 * The ports, in memory and in virtual time. Everything runs on the caller's thread, in an order
 * that a seed decides. Start at {@link dev.fermata.memory.Scheduler}.
 */
package dev.fermata.memory;
