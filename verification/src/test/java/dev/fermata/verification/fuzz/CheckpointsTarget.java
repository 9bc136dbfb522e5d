package dev.fermata.verification.fuzz;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Checkpoint;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** A checkpoint with a right header and checksum is restored, or else reported as damaged. */
final class CheckpointsTarget implements Target {
  private static final int HEADER_BYTES = 21;

  private final Program program;
  private final Start start;
  private final List<Checkpoint> taken = new ArrayList<>();

  CheckpointsTarget() {
    try {
      program = Program.load(Shop.JAR);
    } catch (Program.Refused e) {
      throw new AssertionError(e);
    }
    var order = Shop.json(Shop.ORDER.replace("\"minQuotes\"", "\"rounds\": 3, \"minQuotes\""));
    start = Start.newBuilder().setWorkflow("po").setType("purchase").setInput(order).build();
    var history = History.newBuilder().setStart(start).build();
    var execution = Execution.resume(program.resumingAtEveryWait(), history);
    var stock = Found.newBuilder().addRows(Row.newBuilder().setTuple(Shop.json("{}")).setCount(9));
    for (Pause pause = null; !(pause instanceof Pause.Waiting); ) {
      pause = execution.run(0);
      if (pause instanceof Pause.Reading) {
        execution.found(stock.build());
      } else {
        taken.add(execution.drain().getCheckpoint());
      }
    }
    taken.removeIf(checkpoint -> checkpoint.getState().isEmpty());
  }

  @Override
  public List<byte[]> seeds() {
    return taken.stream()
        .map(Checkpoint::getState)
        .map(state -> state.substring(HEADER_BYTES, state.size() - Integer.BYTES).toByteArray())
        .toList();
  }

  @Override
  public void take(byte[] input) {
    var state = ByteBuffer.allocate(HEADER_BYTES + input.length + Integer.BYTES);
    taken.getFirst().getState().substring(0, HEADER_BYTES).copyTo(state);
    var checksum = new CRC32C();
    checksum.update(state.put(input).array(), 0, state.position());
    state.putInt((int) checksum.getValue());
    var checkpoint = Checkpoint.newBuilder().setAt(1).setState(ByteString.copyFrom(state.array()));
    var history = History.newBuilder().setStart(start).setCheckpoint(checkpoint).setUntil(1);
    try {
      Execution.resume(program, history.build());
    } catch (Execution.DamagedCheckpoint _) {
      // A worker goes back to the checkpoint before.
    }
  }
}
