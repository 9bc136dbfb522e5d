/** The leader's tasks that hand workflows to workers. Start at {@link WorkflowScheduler}. */
package dev.fermata.core.home.scheduling;
