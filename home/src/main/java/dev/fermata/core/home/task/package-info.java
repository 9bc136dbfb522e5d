/** What the tasks of a home's leader share. Start at {@link LeaderTask}. */
package dev.fermata.core.home.task;
