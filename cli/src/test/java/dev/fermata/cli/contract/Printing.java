package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes one keyed call to a service whose workers pull. */
final class Printing {
  record Text(String text) {}

  record Upload(@Http.Body String text, @Http.Header("Content-Type") String type) {}

  record Page(@Http.Body String text) {}

  record File(String text, String type) {}

  private Printing() {}

  @Workflow
  public static Text upload(Flow flow, File file) {
    var upload = Operation.of("printer", "upload", Page.class);
    return new Text(flow.call(upload, new Upload(file.text(), file.type())).text());
  }

  @Workflow
  public static Text print(Flow flow, Text input) {
    return flow.call(Operation.of("printer", "print", Text.class).keyed(), input);
  }
}
