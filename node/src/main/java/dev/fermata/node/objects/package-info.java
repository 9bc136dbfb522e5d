/**
 * The real object stores: a folder, and a bucket of an S3-compatible service. Start at {@link
 * dev.fermata.node.objects.StoreClients}.
 */
package dev.fermata.node.objects;
