package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Call;
import java.util.Arrays;

/**
 * Front coding of the labels in one page of calls. Those of a fan-out differ only near their ends,
 * and would otherwise make a third of a running workflow's record.
 */
final class LabelCoder {
  private ByteString last = ByteString.EMPTY;

  void write(ByteString label, Call.Builder stored) {
    if (!label.isEmpty()) {
      int mismatch = Arrays.mismatch(Unwrapped.of(last), Unwrapped.of(label));
      int shared = mismatch < 0 ? label.size() : mismatch;
      stored.setLabelShares(shared).setLabel(label.substring(shared));
      last = label;
    }
  }

  ByteString read(Call stored) {
    var label = last.substring(0, stored.getLabelShares()).concat(stored.getLabel());
    last = label.isEmpty() ? last : label;
    return label;
  }
}
