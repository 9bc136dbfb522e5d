/**
 * What the replicas of one loop share: a clock, the network, a disk, one log write in each turn,
 * and their {@link Settings}. Start at {@link Host}.
 */
package dev.fermata.replication.host;
