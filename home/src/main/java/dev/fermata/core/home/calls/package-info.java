/**
 * The leader's tasks that assign outside calls to senders, and notice lost senders. Start at {@link
 * CallDispatcher}.
 */
package dev.fermata.core.home.calls;
