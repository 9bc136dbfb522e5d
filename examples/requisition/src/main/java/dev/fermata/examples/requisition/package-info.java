/** A workflow that people watch, search for and speak to. See {@code docs/requisition.md}. */
package dev.fermata.examples.requisition;
