package dev.fermata.core.home.tables;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.DeliveryState;
import dev.fermata.core.schema.Intent;
import java.util.Arrays;

/**
 * Stores the calls of one page by how each differs from the one before. Those of a fan-out have the
 * same terms, and labels that differ only near their ends.
 */
public final class PageCoder {
  private ByteString last = ByteString.EMPTY;

  private Intent lastIntent = Intent.getDefaultInstance();
  private DeliveryState lastDelivery = DeliveryState.getDefaultInstance();

  /** Leaves out the call's intent and delivery, if only its key tells them from the last. */
  public void shareTerms(Call.Builder stored) {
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

  /** Undoes {@link #shareTerms}, except that the intent has the key of the call that stored it. */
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

  public void writeLabel(ByteString label, Call.Builder stored) {
    if (!label.isEmpty()) {
      int mismatch = Arrays.mismatch(Unwrapped.of(last), Unwrapped.of(label));
      int shared = mismatch < 0 ? label.size() : mismatch;
      stored.setLabelShares(shared).setLabel(label.substring(shared));
      last = label;
    }
  }

  public ByteString readLabel(Call stored) {
    var label = last.substring(0, stored.getLabelShares()).concat(stored.getLabel());
    last = label.isEmpty() ? last : label;
    return label;
  }
}
