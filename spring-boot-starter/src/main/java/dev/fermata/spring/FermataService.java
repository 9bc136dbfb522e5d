package dev.fermata.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.springframework.stereotype.Component;

/**
 * Marks a bean as an outside service that workflows can call. Its {@link FermataOperation} methods
 * are served by the application's web server, at {@code /fermata/SERVICE/OPERATION}, or by workers
 * if {@code fermata.pull.enabled} is set. They are called through the bean's proxy, so
 * {@code @Transactional} and its like apply.
 *
 * <pre>{@code
 * @FermataService(name = "accounts")
 * class Accounts {
 *   @FermataOperation
 *   Hold authorize(Charge charge, ServiceCall call) { ... }
 * }
 * }</pre>
 */
@Documented
@Component
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface FermataService {
  /** The service's name, as a workflow's {@code Operation.of} gives it. Beans may share one. */
  String name();
}
