/**
 * Looking inside: lists of workflows, one workflow's history, and what the cluster is busy with.
 * Start at {@link dev.fermata.core.inspect.Inspector}. It only asks the homes' leaders, a bounded
 * piece at a time, and costs nothing while nobody looks.
 */
package dev.fermata.core.inspect;
