package dev.fermata.continuations.loader;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** A short program without jumps. Each step makes one value, from those of earlier steps. */
@SuppressWarnings("serial") // The lists are the JDK's.
record Trial(List<Step> steps) implements Serializable {
  static final Trial EMPTY = new Trial(List.of());

  enum Kind {
    SAMPLE,
    FUNCTION,
    MEMBER
  }

  /** Makes the sample or function with this index, or calls the member. */
  record Step(Kind kind, int index, List<Integer> operands) implements Serializable {}

  int size() {
    return steps.size();
  }

  Trial then(Step step) {
    var longer = new ArrayList<>(steps);
    longer.add(step);
    return new Trial(longer);
  }

  Trial then(Trial other) {
    var longer = new ArrayList<>(steps);
    for (var step : other.steps) {
      var operands = step.operands().stream().map(operand -> operand + size()).toList();
      longer.add(new Step(step.kind(), step.index(), operands));
    }
    return new Trial(longer);
  }
}
