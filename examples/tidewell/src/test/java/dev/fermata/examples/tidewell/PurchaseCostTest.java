package dev.fermata.examples.tidewell;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The interpreter's garbage once grew fourfold, and nothing showed it. */
class PurchaseCostTest {
  /** With the program and its JSON, and before a compiler has removed any allocation. */
  private static final long MOST_BYTES = 78_000;

  private static final ByteString ANY_ANSWER =
      copyFromUtf8("{\"amount\":120,\"approved\":true,\"ok\":true,\"ref\":\"r-1\"}");

  @Test
  void aPurchaseFromTenSuppliersKeepsToItsBudgetOfBytes() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(Purchase.class)));
    var suppliers =
        IntStream.range(0, 10).mapToObj(i -> new Request.Supplier("s" + i, true)).toList();
    var request =
        new Request(
            "ann",
            List.of(new Line("bolt", 2, 100)),
            suppliers,
            1,
            0,
            9_000,
            9_000,
            0,
            0,
            0,
            false);
    var start = Start.newBuilder().setWorkflow("po-1").setType("purchase");
    start.setInput(Encoder.encode(request)).setSecret(copyFromUtf8("sixteen bytes..."));
    var history = History.newBuilder().setStart(start).build();

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < 20; i++) { // The first runs also load classes and fill caches.
      long before = threads.getCurrentThreadAllocatedBytes();
      buy(Execution.resume(program, history));
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }

    assertThat(least).isPositive().isLessThanOrEqualTo(MOST_BYTES);
  }

  private static void buy(Execution purchase) {
    for (Pause pause; !((pause = purchase.run(0)) instanceof Pause.Returned); ) {
      switch (pause) {
        case Pause.Reading reading -> {
          var find = reading.find();
          var plenty = Row.newBuilder().setTuple(find.getPattern().getExact()).setCount(1_000);
          purchase.found(Found.newBuilder().addRows(plenty).build());
        }
        case Pause.Waiting _ -> {
          for (var call : purchase.drain().getIntentsList()) {
            purchase.answer(
                Answer.newBuilder().setCall(call.getCall()).setBody(ANY_ANSWER).build());
          }
        }
        default -> throw new AssertionError(pause);
      }
    }
    var _ = purchase.drain();
  }
}
