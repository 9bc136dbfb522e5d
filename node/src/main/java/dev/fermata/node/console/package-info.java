/**
 * The web console and the OpenAPI file: static files that every node serves. The console is a
 * client like any other, written in plain JavaScript modules with no build step, and its sources
 * are this package's resources. Start at {@code console.js}.
 */
package dev.fermata.node.console;
