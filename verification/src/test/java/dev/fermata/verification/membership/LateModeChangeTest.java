package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.view.Stamps;
import org.junit.jupiter.api.Test;

/** An operator gives up making the cluster read-only, and ends that mode. Then the try arrives. */
class LateModeChangeTest {
  private static final String LATE = "the late try is refused";

  private final Fleet fleet = Fleet.founded(1, 1, 1, 1);

  @Test
  void aLateTryWithAStampUndoesNothing() {
    assertUndoesNothing(newStamp());
  }

  @Test
  void norDoesOneWithoutThatTheNodeCouldNotDate() {
    assertUndoesNothing(Stamps.NONE);
  }

  private void assertUndoesNothing(Stamp carried) {
    assertThat(setReadOnly(false, newStamp())).isInstanceOf(Outcome.Done.class);

    assertThat(setReadOnly(true, carried)).as(LATE).isEqualTo(Stamps.overtaken());
  }

  /** Does what the gateway does with a request that it has held up, and that is still open. */
  private Outcome<Boolean> setReadOnly(boolean readOnly, Stamp carried) {
    var stamp = stampFor(carried);
    return fleet.await(then -> fleet.admin("n1").setReadOnly(readOnly, stamp, then));
  }

  private Stamp newStamp() {
    Outcome<Stamp> outcome = fleet.await(fleet.admin("n1")::newStamp);
    return ((Outcome.Done<Stamp>) outcome).value();
  }

  private Stamp stampFor(Stamp carried) {
    Outcome<Stamp> outcome = fleet.await(then -> fleet.admin("n1").stamp(carried, then));
    return ((Outcome.Done<Stamp>) outcome).value();
  }
}
