/** How a journal's events and their parts are written and read. Start at {@link EventWriter}. */
package dev.fermata.core.workflow.format;
