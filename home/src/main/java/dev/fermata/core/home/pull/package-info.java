/**
 * Matches workers' claims with the calls of services that have no address. The shard that a
 * service's name hashes to is its broker: start at {@link ClaimBroker}. The calls stay at their
 * homes, which offer them under the same limits as any other call, and keep their leases.
 */
package dev.fermata.core.home.pull;
