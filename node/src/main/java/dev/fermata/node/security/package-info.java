/**
 * Who may talk to a node: certificates for nodes, tokens for clients, and the files that hold them.
 * Start at {@link dev.fermata.node.security.Authority}, which makes what {@link
 * dev.fermata.node.security.Security} loads.
 */
package dev.fermata.node.security;
