/** The commands that define and list schedules, standing consumers and expiries. */
package dev.fermata.cli.triggers;
