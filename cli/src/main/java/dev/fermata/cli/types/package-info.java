/** Writes TypeScript and Python types from the JSON Schemas of programs. */
package dev.fermata.cli.types;
