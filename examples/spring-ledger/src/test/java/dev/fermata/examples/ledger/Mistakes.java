package dev.fermata.examples.ledger;

import dev.fermata.examples.ledger.Sales.Debit;
import dev.fermata.spring.FermataParticipant;
import dev.fermata.spring.FermataService;
import java.sql.Connection;
import java.sql.SQLException;
import org.springframework.transaction.annotation.Transactional;

/** Participants that could end their transactions behind the workflow's back. */
@FermataService(name = "ledger")
class Mistakes {
  @FermataParticipant
  void swallow(Debit debit, Connection connection) throws SQLException {
    enter(debit, connection);
    try (var statement = connection.createStatement()) {
      statement.execute("select 1 / 0");
    } catch (SQLException ignored) {
      // The transaction has failed all the same.
    }
  }

  @FermataParticipant
  void commit(Debit debit, Connection connection) throws SQLException {
    enter(debit, connection);
    connection.commit();
  }

  @FermataParticipant
  void commitInSql(Debit debit, Connection connection) throws SQLException {
    enter(debit, connection);
    try (var statement = connection.createStatement()) {
      statement.execute("commit");
    }
  }

  @FermataParticipant
  @Transactional
  void enter(Debit debit, Connection connection) throws SQLException {
    try (connection;
        var insert = connection.prepareStatement("insert into entries values ('', ?, 0)")) {
      insert.setString(1, debit.account());
      insert.execute();
    }
  }
}
