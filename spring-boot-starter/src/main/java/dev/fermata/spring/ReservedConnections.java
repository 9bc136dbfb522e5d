package dev.fermata.spring;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariConfigMXBean;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.boot.jdbc.DataSourceBuilder;
import org.springframework.boot.jdbc.DataSourceUnwrapper;
import org.springframework.jdbc.datasource.AbstractDriverBasedDataSource;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Connections that the application's code never gets. Code that waits for a prepared row can fill
 * the application's pool, so the confirm that frees the row must not need that pool. Keeping one of
 * its connections would not do, since a restart of the database takes that away.
 *
 * @param beforeUse brings the source up to date with the application's
 * @param onClose closes what was opened for this
 */
record ReservedConnections(DataSource source, Runnable beforeUse, Runnable onClose) {
  static final String BEAN = "fermataDataSource";

  static final int POOL_SIZE = 4;

  /** The bean that is meant for this, or else a second pool with the settings of the first. */
  static ReservedConnections beside(DataSource primary, BeanFactory beans) {
    if (beans.containsBean(BEAN) && !beans.getBean(BEAN).equals(primary)) {
      return new ReservedConnections(beans.getBean(BEAN, DataSource.class), () -> {}, () -> {});
    } else if (primary instanceof AbstractDriverBasedDataSource) {
      return new ReservedConnections(primary, () -> {}, () -> {}); // It is no pool.
    }
    boolean hasHikari = ClassUtils.isPresent("com.zaxxer.hikari.HikariDataSource", null);
    var copy = hasHikari ? Hikari.copyOf(primary) : null;
    return copy != null ? copy : derivedFrom(primary);
  }

  /** Spring Boot can copy the address and the user of other pools. */
  private static ReservedConnections derivedFrom(DataSource primary) {
    try {
      var copy = DataSourceBuilder.derivedFrom(primary).build();
      var close = ReflectionUtils.findMethod(copy.getClass(), "close");
      return new ReservedConnections(
          copy,
          () -> {},
          close == null ? () -> {} : () -> ReflectionUtils.invokeMethod(close, copy));
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "Confirms need connections of their own, and a %s cannot be copied. Add a second pool for the same database and user, as @Bean(name = \"%s\", defaultCandidate = false)."
              .formatted(primary.getClass().getName(), BEAN),
          e);
    }
  }

  Connection open() throws SQLException {
    beforeUse.run();
    return source.getConnection();
  }

  /** A class of its own, since an application need not have that library. */
  private static final class Hikari {
    static @Nullable ReservedConnections copyOf(DataSource primary) {
      var original =
          DataSourceUnwrapper.unwrap(primary, HikariConfigMXBean.class, HikariDataSource.class);
      if (original == null) {
        return null;
      }
      var config = new HikariConfig();
      original.copyStateTo(config);
      config.setPoolName("fermata-participants");
      config.setMaximumPoolSize(POOL_SIZE);
      config.setMinimumIdle(POOL_SIZE);
      config.setIdleTimeout(0);
      config.setAutoCommit(true);
      config.setInitializationFailTimeout(-1); // The database may be down at the start.
      var copy = new HikariDataSource(config);
      Runnable followRotation =
          () -> {
            copy.getHikariConfigMXBean().setUsername(original.getUsername());
            copy.getHikariConfigMXBean().setPassword(original.getPassword());
          };
      return new ReservedConnections(copy, followRotation, copy::close);
    }
  }
}
