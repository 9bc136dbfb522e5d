package dev.fermata.core.workflow;

import dev.fermata.api.Fork;
import dev.fermata.api.Forks;
import dev.fermata.api.Match;
import dev.fermata.core.workflow.Wait.Joining.Quorum;
import java.util.List;

/**
 * The handles that a program gets from a fork. A joined branch's result lives as long as its
 * handle.
 */
final class Handles {
  private Handles() {}

  record One<T>(Interpreter interpreter, Branch branch) implements Fork<T> {
    @Override
    public Match.Want<Ended> ended() {
      return interpreter.tree().ends().watch(branch);
    }

    @Override
    public T join() {
      return interpreter.suspend(new Wait.Joining(List.of(branch), Quorum.ONE, 1));
    }

    @Override
    public void cancel() {
      interpreter.cancel(List.of(branch));
    }
  }

  record Many<T>(Interpreter interpreter, List<Branch> members) implements Forks<T> {
    @Override
    public List<T> join() {
      return interpreter.suspend(new Wait.Joining(members, Quorum.ALL, members.size()));
    }

    @Override
    public List<T> first(int enough) {
      if (enough < 0) {
        throw new IllegalArgumentException("Cannot wait for the first " + enough + " branches.");
      }
      return interpreter.suspend(new Wait.Joining(members, Quorum.FIRST, enough));
    }

    @Override
    public void cancel() {
      interpreter.cancel(members);
    }
  }
}
