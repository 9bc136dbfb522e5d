package dev.fermata.verification.driver;

import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Service;
import dev.fermata.stubs.Stubs;

/**
 * The shape of Tidewell's load. A purchase has two branches more than it has suppliers.
 *
 * @param keys how many items there are, and how many buyers
 * @param onceSuppliers how many of a purchase's suppliers get a once call, and not a keyed one
 * @param reads snapshot reads, of one item and one buyer, for each purchase
 * @param approvalMillis from a purchase's submission to when its approval is due
 * @param rejections the share of purchases that the approver rejects
 */
public record Traffic(
    int keys,
    double itemSkew,
    double buyerSkew,
    int fewestSuppliers,
    int maxSuppliers,
    int onceSuppliers,
    int maxLines,
    double reads,
    long approvalMillis,
    long stubMillis,
    int termsBytes,
    double rejections) {

  /** The purchase that Fermata and its peers are compared on. It has no reads. */
  public static final Traffic STANDARD =
      new Traffic(10_000, 0.99, 0.8, 10, 10, 0, 1, 0, 1000, 20, 16, 0);

  public Traffic {
    if (fewestSuppliers < 1 || maxSuppliers < fewestSuppliers) {
      throw new IllegalArgumentException("Give one supplier or more, the lower bound first.");
    }
    if (maxLines < 1 || keys < maxLines || reads < 0) {
      throw new IllegalArgumentException(
          "Give one line or more, at least as many keys as lines, and no negative reads.");
    }
  }

  public Traffic withReads(double forEachPurchase) {
    return new Traffic(
        keys,
        itemSkew,
        buyerSkew,
        fewestSuppliers,
        maxSuppliers,
        onceSuppliers,
        maxLines,
        forEachPurchase,
        approvalMillis,
        stubMillis,
        termsBytes,
        rejections);
  }

  /** Makes the stubs answer as this traffic expects. */
  public void tune(Stubs stubs) {
    var usual = Behaviour.PROMPT.after(stubMillis);
    stubs.behave(Service.SUPPLIER, usual.withTerms(termsBytes));
    stubs.behave(Service.CREDIT, usual);
    stubs.behave(Service.AUDITOR, usual);
    stubs.behave(
        Service.APPROVER, usual.by(Delivery.CALLBACK).after(approvalMillis).denying(rejections));
  }
}
