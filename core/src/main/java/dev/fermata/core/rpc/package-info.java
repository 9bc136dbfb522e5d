/**
 * Getting a request to the leader of its group, and knowing which nodes answer. Start at {@link
 * dev.fermata.core.rpc.Router}. Knows nothing of what the requests mean.
 */
package dev.fermata.core.rpc;
