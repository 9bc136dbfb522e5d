/** What the runtime supplies to the API. A program cannot use this package. */
package dev.fermata.api.spi;
