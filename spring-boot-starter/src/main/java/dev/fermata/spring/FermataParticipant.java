package dev.fermata.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method of a {@link FermataService} whose changes to PostgreSQL commit if and only if its
 * workflow does. The workflow declares it with {@link dev.fermata.api.Operation#prepares()}, and
 * stages it with {@link dev.fermata.api.Flow#atCommit}.
 *
 * <p>The method takes the request's record, may take a {@link java.sql.Connection} and a {@link
 * ServiceCall}, and returns nothing. A {@code JdbcClient} or {@code JdbcTemplate} uses that same
 * connection. A violated constraint or a {@link CallRefusedException} with a 4xx vetoes the commit.
 *
 * <p>The method may have no advice but Spring's own for {@code @Transactional}. Put annotations
 * such as {@code @PreAuthorize} or {@code @Timed} on a bean that it calls.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface FermataParticipant {
  /** The operation's name, if that is not the method's. */
  String value() default "";
}
