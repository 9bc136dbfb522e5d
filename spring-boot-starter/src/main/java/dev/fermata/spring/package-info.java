/**
 * The Spring Boot starter. It makes the {@link dev.fermata.client.Client} a bean, and lets
 * workflows call the methods of a {@link dev.fermata.spring.FermataService}.
 */
package dev.fermata.spring;
