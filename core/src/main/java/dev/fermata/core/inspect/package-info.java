/**
 * Inspection for operators: lists of workflows, one workflow's history, and the cluster's activity.
 * Start at {@link dev.fermata.core.inspect.Inspector}. It only queries the homes' leaders, one
 * bounded page at a time, and costs nothing while it is not used.
 */
package dev.fermata.core.inspect;
