package dev.fermata.client.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EqualRecordsTest {
  record Checked(long count, String name, List<String> tags, Optional<Checked> next) {
    Checked {
      Objects.requireNonNull(name);
      tags = List.copyOf(tags);
      if (count < 0 || name.isBlank()) {
        throw new IllegalArgumentException(name);
      }
    }
  }

  record Mail(String text) {
    Mail(String text) {
      this.text = text.isEmpty() ? "none" : text;
    }
  }

  record Changed(long id, int floor, String name, List<String> tags, List<Mail> mails) {
    Changed {
      if (floor == 13) {
        floor++;
      }
      name = name.strip();
      tags.sort(null);
    }
  }

  @Test
  void checksAndCopiesChangeNothing() {
    var checked = new Checked(1, "a", List.of(), Optional.empty());

    assertThat(EqualRecords.mayBeStoredOtherwise(checked)).isFalse();
  }

  @Test
  void onlyComponentsThatNoConstructorChangesNarrowTheSearch() {
    var changed = new Changed(7, 1, "a", new ArrayList<>(), List.of());

    assertThat(EqualRecords.mayBeStoredOtherwise(changed)).isTrue();
    assertThat(EqualRecords.fieldsOfAllEqualTo(changed)).hasToString("{\"id\":7}");
  }
}
