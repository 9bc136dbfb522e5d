/**
 * What the replicas of one loop share: a clock, a wire, a disk, one write of the log a turn, and
 * their {@link Settings}. Start at {@link Host}.
 */
package dev.fermata.replication.host;
