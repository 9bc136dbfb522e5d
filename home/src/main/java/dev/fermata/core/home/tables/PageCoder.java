package dev.fermata.core.home.tables;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeInt32Size;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.DeliveryState;
import dev.fermata.core.schema.Intent;
import java.io.IOException;
import java.util.Arrays;

/**
 * Stores the calls of one page by how each differs from the one before. Those of a fan-out have the
 * same terms, and labels that differ only near their ends.
 */
public abstract sealed class PageCoder {
  private static final byte[] NOTHING = {};

  byte[] lastLabel = NOTHING;
  Intent lastIntent = Intent.getDefaultInstance();
  DeliveryState lastDelivery = DeliveryState.getDefaultInstance();

  /** Encodes a page. It appends to each call its label, and whether it is seen. */
  public static final class Writer extends PageCoder {
    private static final int FIRST_BYTES = 2 << 10;

    /** The most that a tag and a length take. */
    private static final int FRAME_BYTES = 6;

    private final int field;
    private byte[] bytes = NOTHING;
    private CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    private boolean areClosed = true;

    /**
     * @param field the number of the calls in the message that will hold them
     */
    public Writer(int field) {
      this.field = field;
    }

    public void addFreePlace() {
      add(Call.newBuilder(), false, NOTHING);
    }

    public void add(Call.Builder call, boolean seen, byte[] label) {
      areClosed &= call.hasAnswer() && !call.hasDelivery();
      shareTerms(call);
      addClosed(call.build().toByteArray(), seen, label);
    }

    /** Adds an encoded call that has an answer and no delivery. */
    public void addClosed(byte[] call, boolean seen, byte[] label) {
      int mismatch = Arrays.mismatch(lastLabel, label);
      int shared = mismatch < 0 ? label.length : mismatch;
      int own = label.length - shared;
      int size =
          call.length
              + (seen ? computeBoolSize(Call.SEEN_FIELD_NUMBER, true) : 0)
              + (shared > 0 ? computeInt32Size(Call.LABEL_SHARES_FIELD_NUMBER, shared) : 0)
              + (own > 0
                  ? computeTagSize(Call.LABEL_FIELD_NUMBER) + computeUInt32SizeNoTag(own) + own
                  : 0);
      makeRoom(FRAME_BYTES + size);
      try {
        out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(size);
        out.writeRawBytes(call);
        if (seen) {
          out.writeBool(Call.SEEN_FIELD_NUMBER, true);
        }
        if (shared > 0) {
          out.writeInt32(Call.LABEL_SHARES_FIELD_NUMBER, shared);
        }
        if (own > 0) {
          out.writeByteArray(Call.LABEL_FIELD_NUMBER, label, shared, own);
        }
      } catch (IOException e) {
        throw new Invariants.Broken("a call is larger than it says", e);
      }
      lastLabel = label.length == 0 ? lastLabel : label;
    }

    public EncodedPage finish() {
      return new EncodedPage(UnsafeByteOperations.unsafeWrap(bytes, 0, size()), areClosed);
    }

    /** Leaves out the call's intent and delivery, if only its key tells them from the last. */
    private void shareTerms(Call.Builder stored) {
      if (!stored.hasIntent() || !stored.hasDelivery()) {
        return;
      }
      var intent = stored.getIntent();
      if (intent.getRequest().equals(lastIntent.getRequest())
          && stored.getDelivery().equals(lastDelivery)
          && intent.toBuilder().setCall(lastIntent.getCall()).build().equals(lastIntent)) {
        stored.clearIntent().clearDelivery().setCall(intent.getCall()).setSharesTerms(true);
      } else {
        lastIntent = intent;
        lastDelivery = stored.getDelivery();
      }
    }

    private int size() {
      return bytes.length - out.spaceLeft();
    }

    private void makeRoom(int more) {
      if (out.spaceLeft() < more) {
        int size = size();
        bytes = Arrays.copyOf(bytes, Math.max(size + more, Math.max(FIRST_BYTES, 2 * size)));
        out = CodedOutputStream.newInstance(bytes, size, bytes.length - size);
      }
    }
  }

  /** Restores what a {@link Writer} has left out. It must be given the calls in their order. */
  public static final class Reader extends PageCoder {
    /** An intent that is shared has the key of the call that stored it. */
    public Call withTerms(Call stored) {
      if (stored.getSharesTerms()) {
        return stored.toBuilder().setIntent(lastIntent).setDelivery(lastDelivery).build();
      }
      if (stored.hasIntent() && stored.hasDelivery()) {
        lastIntent = stored.getIntent();
        lastDelivery = stored.getDelivery();
      }
      return stored;
    }

    public byte[] readLabel(Call stored) {
      int shared = stored.getLabelShares();
      var label = Arrays.copyOf(lastLabel, shared + stored.getLabel().size());
      stored.getLabel().copyTo(label, shared);
      lastLabel = label.length == 0 ? lastLabel : label;
      return label;
    }
  }
}
