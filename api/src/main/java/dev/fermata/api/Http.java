package dev.fermata.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says where the components of a call's request or answer are in HTTP. Those without an annotation
 * are the fields of a JSON body, except that a request's component which the operation's name has
 * in braces goes into the path.
 *
 * <pre>{@code
 * record Search(String shop, @Http.Query String text, @Http.Header("Accept-Language") String lang) {}
 * record Found(@Http.Body List<Item> items, @Http.Header("X-Total") int total) {}
 *
 * static final Operation<Search, Found> SEARCH =
 *     Operation.of("catalog", "shops/{shop}/items", Found.class).method("GET").keyed();
 * }</pre>
 */
public final class Http {
  private Http() {}

  /**
   * A query parameter of a request. It is left out if it is null or an empty {@code Optional}, and
   * repeated for each item of a list. A map gives a parameter for each of its keys.
   */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  public @interface Query {
    /** Its name, if that is not the component's. */
    String value() default "";
  }

  /**
   * A header of a request or of an answer. It is recorded in the journal, so credentials belong in
   * the nodes' {@code --service-headers} instead. Make it an {@code Optional} if it may be absent.
   */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  public @interface Header {
    /** The header's name. */
    String value();
  }

  /** The whole body: text as it is for a {@code String}, and otherwise JSON, such as an array. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  public @interface Body {}

  /** The status of an answer, as an {@code int}. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  public @interface Status {}
}
