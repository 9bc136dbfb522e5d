/**
 * The protocol between a call and its service, as pure functions: which statuses succeed, when a
 * call is retried, and what its idempotency key is. Homes and senders must agree on these.
 */
package dev.fermata.core.service;
