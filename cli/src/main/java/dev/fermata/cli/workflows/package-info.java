/** The commands of a workflow's author: programs, workflows and tuples. */
package dev.fermata.cli.workflows;
