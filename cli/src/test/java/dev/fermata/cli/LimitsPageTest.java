package dev.fermata.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class LimitsPageTest {
  @Test
  void thePageHasTheLimitsOfTheCode() throws IOException {
    var generated =
        Files.writeString(Block.ROOT.resolve("cli/target/limits.md"), LimitsPage.markdown());
    assertThat(Block.ROOT.resolve("docs/limits.md"))
        .as("the page, which 'cp cli/target/limits.md docs' brings up to date")
        .hasSameTextualContentAs(generated);
  }
}
