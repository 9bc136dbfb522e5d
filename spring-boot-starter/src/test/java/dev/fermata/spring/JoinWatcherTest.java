package dev.fermata.spring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

class JoinWatcherTest {
  static class OfficeManager extends DataSourceTransactionManager {
    private static final long serialVersionUID = 1;
    final String office;

    OfficeManager() {
      super(new DriverManagerDataSource("jdbc:none"));
      office = "north";
    }
  }

  @Test
  void aManagerKeepsItsFinalFields() {
    try (var beans =
        new AnnotationConfigApplicationContext(JoinWatcher.class, OfficeManager.class)) {
      var manager = beans.getBean(OfficeManager.class);

      assertThat(manager).isNotExactlyInstanceOf(OfficeManager.class);
      assertThat(manager.office).isEqualTo("north");
    }
  }
}
