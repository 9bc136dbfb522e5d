/**
 * A Spring Boot application that sells stock. {@link dev.fermata.examples.shop.Checkout} is the
 * workflow and runs in the cluster. All else runs in the application.
 */
package dev.fermata.examples.shop;
