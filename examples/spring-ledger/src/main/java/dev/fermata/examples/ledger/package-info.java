/** A sale whose stock is in the space, and whose money is in PostgreSQL. */
package dev.fermata.examples.ledger;
