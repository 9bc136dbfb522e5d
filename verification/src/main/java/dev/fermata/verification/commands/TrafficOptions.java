package dev.fermata.verification.commands;

import static dev.fermata.verification.driver.Traffic.STANDARD;

import dev.fermata.verification.driver.Traffic;
import picocli.CommandLine.Option;

/** The shape of Tidewell's load, for the commands that make it and answer it. */
public final class TrafficOptions {
  @Option(names = "--keys", description = "How many items, and how many buyers.")
  int keys = STANDARD.keys();

  @Option(names = "--item-skew", description = "The Zipf exponent of items; 0 is uniform.")
  double itemSkew = STANDARD.itemSkew();

  @Option(names = "--buyer-skew", description = "The Zipf exponent of buyers.")
  double buyerSkew = STANDARD.buyerSkew();

  @Option(
      names = "--suppliers",
      split = "-",
      paramLabel = "N[-M]",
      hideParamSyntax = true,
      description = "Quotes a purchase; it has two more branches. 3-18 gives 5 to 20 branches.")
  int[] suppliers = {STANDARD.fewestSuppliers()};

  @Option(names = "--once", description = "How many of the quotes are once calls.")
  int once = STANDARD.onceSuppliers();

  @Option(names = "--lines", description = "The most lines that a purchase has.")
  int lines = STANDARD.maxLines();

  @Option(names = "--reads", description = "Snapshot reads for each purchase; may be a fraction.")
  double reads = STANDARD.reads();

  @Option(names = "--approval-ms", description = "From a submission to its approval.")
  long approvalMillis = STANDARD.approvalMillis();

  @Option(names = "--stub-ms", description = "How long a quote or a credit check takes.")
  long stubMillis = STANDARD.stubMillis();

  @Option(names = "--terms-bytes", description = "The size of a quote's terms.")
  int termsBytes = STANDARD.termsBytes();

  @Option(names = "--rejections", description = "The share of purchases that is rejected.")
  double rejections = STANDARD.rejections();

  public Traffic traffic() {
    return new Traffic(
        keys,
        itemSkew,
        buyerSkew,
        suppliers[0],
        suppliers[suppliers.length - 1],
        once,
        lines,
        reads,
        approvalMillis,
        stubMillis,
        termsBytes,
        rejections);
  }
}
