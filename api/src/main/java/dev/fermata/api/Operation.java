package dev.fermata.api;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Something that an outside service does: {@code POST BASE_URL/name}, where the deploy gives the
 * service's base URL. The name may have several segments, and {@code {component}} for a component
 * of the request; {@link Http} places others. Any 2xx is a success, and a recorded answer is never
 * fetched again.
 *
 * <p>Each method that returns a changed operation may narrow the type of its request, so that a
 * chain of them can be assigned to a typed constant without type arguments.
 *
 * @param resent whether its calls are idempotent, and so may be sent again, rather than
 *     at-most-once
 * @param timeout zero for none
 */
public record Operation<Q extends Record, A extends Record>(
    String service,
    String name,
    Class<A> answer,
    boolean resent,
    Duration timeout,
    Options options) {

  /**
   * What most operations leave as it is.
   *
   * @param onCancel empty for none
   * @param endings present if the operation prepares
   */
  public record Options(
      String method,
      Retry retry,
      String onCancel,
      boolean acceptedIsAnswer,
      Effect effect,
      Keys keys,
      Optional<Endings> endings) {
    private static final Options STANDARD = new Options("POST", Retry.standard(), "", false);

    /** Leaves the effect to the method. Stored checkpoints are read with this constructor too. */
    public Options(String method, Retry retry, String onCancel, boolean acceptedIsAnswer) {
      this(
          method,
          retry,
          onCancel,
          acceptedIsAnswer,
          Effect.BY_METHOD,
          Keys.STANDARD,
          Optional.empty());
    }

    /** Leaves out the effect and the keys, whose hash codes differ between JVMs. */
    @Override
    public int hashCode() {
      return 31 * method.hashCode() + onCancel.hashCode();
    }

    private Options with(Effect changed) {
      return new Options(method, retry, onCancel, acceptedIsAnswer, changed, keys, endings);
    }

    private Options with(Endings changed) {
      return new Options(
          method, retry, onCancel, acceptedIsAnswer, effect, keys, Optional.of(changed));
    }

    private Options with(Keys changed) {
      return new Options(method, retry, onCancel, acceptedIsAnswer, effect, changed, endings);
    }
  }

  /**
   * How an operation's calls get their {@code Idempotency-Key}, and how long that protects them.
   *
   * @param business finds the business key in a request, if the operation has one
   */
  public record Keys(Optional<Function<Record, ?>> business, Duration lifetime) {
    /** A key for each call, which its service remembers for a day. */
    public static final Keys STANDARD = new Keys(Optional.empty(), Duration.ofDays(1));
  }

  /** The operations of which exactly one follows a call that {@linkplain #prepares prepares}. */
  public record Endings(String confirm, String release) {}

  /** Whether an operation's calls are read-only or have side effects. */
  public enum Effect {
    /** GET and HEAD are read-only, and all other methods have side effects. */
    BY_METHOD,
    /** See {@link Operation#question}. */
    QUESTION,
    /** See {@link Operation#deed}. */
    DEED
  }

  /** An operation with the standard options. {@link #of} is the usual way to make one. */
  public Operation(String service, String name, Class<A> answer, boolean resent, Duration timeout) {
    this(service, name, answer, resent, timeout, Options.STANDARD);
  }

  /**
   * An operation whose calls are sent at most once. A call fails as {@link CallFailed.Kind#LOST} if
   * its connection or its node is lost.
   */
  public static <Q extends Record, A extends Record> Operation<Q, A> of(
      String service, String name, Class<A> answer) {
    return new Operation<>(service, name, answer, false, Duration.ZERO);
  }

  /**
   * Declares that a call is read-only: harmless to make again with another request, or to leave
   * unused, like a quote. After a rewind the workflow need not make it again. It is still sent at
   * most once, unless it is {@link #keyed}.
   */
  public <R extends Q> Operation<R, A> question() {
    return with(options.with(Effect.QUESTION));
  }

  /**
   * Declares that a call has side effects, like a payment, even if its method is GET or HEAD. After
   * a rewind the workflow must make all earlier calls with side effects again before it sends a new
   * one or commits. If it would not, it is paused as {@code conflict}.
   */
  public <R extends Q> Operation<R, A> deed() {
    return with(options.with(Effect.DEED));
  }

  /**
   * Whether its calls are {@linkplain #question read-only}, rather than having {@linkplain #deed
   * side effects}.
   */
  public boolean isQuestion() {
    if (options.endings.isPresent()) {
      return true; // A prepare that is left unused is released.
    }
    return options.effect == Effect.BY_METHOD
        ? options.method.equals("GET") || options.method.equals("HEAD")
        : options.effect == Effect.QUESTION;
  }

  /**
   * For a service that honours {@code Idempotency-Key}. The call is sent again under one key after
   * a loss, and after a status that its {@link Retry} policy names.
   */
  public <R extends Q> Operation<R, A> keyed() {
    return new Operation<>(service, name, answer, true, timeout, options);
  }

  /**
   * Makes it {@link #keyed}, with a key that follows from a part of the request, such as {@code
   * keyedBy(Order::id)}. All calls of this operation with an equal part have one {@code
   * Idempotency-Key}, in any workflow and any cluster. So a service acts only once, even if a
   * workflow is submitted again under another id.
   *
   * @param key returns text, a number or a record, and never null or empty text. It must not wait
   */
  @SuppressWarnings("unchecked") // It is given only requests of this operation.
  public <R extends Q> Operation<R, A> keyedBy(Function<R, ?> key) {
    var keys = new Keys(Optional.of((Function<Record, ?>) key), options.keys.lifetime);
    return new Operation<>(service, name, answer, true, timeout, options.with(keys));
  }

  /**
   * Says for how long the service remembers a key, in place of a day. A call with side effects that
   * may have arrived longer ago is not sent again until an operator says so: its workflow is paused
   * as {@code key-expired}, and an after-commit call is kept as failed.
   */
  public <R extends Q> Operation<R, A> keyLifetime(Duration lifetime) {
    if (lifetime.isNegative() || lifetime.isZero()) {
      throw new IllegalArgumentException("A lifetime must be positive, but is " + lifetime + ".");
    }
    return with(options.with(new Keys(options.keys.business, lifetime)));
  }

  /**
   * Makes a call the first phase of a two-phase commit, like a card's authorization. A success
   * binds the service, which then gets exactly one of these two operations, sent until it accepts
   * that: {@code confirm} if the workflow commits with this call, and {@code release} in every
   * other case. The call is {@link #keyed}, and a rewound workflow need not make it again.
   *
   * <p>Both are a POST of {@code {"request": …, "answer": …}} with the call's {@code Fermata-Call}
   * and its own headers. If it had values in its path or query, the body has those as {@code
   * target}. A release can overtake the call, and the service must then refuse that.
   */
  public <R extends Q> Operation<R, A> prepares(String confirm, String release) {
    if (confirm.equals(release) || confirm.equals(name) || release.equals(name)) {
      throw new IllegalArgumentException(
          "A prepare, its confirm and its release need three names.");
    }
    var endings = new Endings(confirm, release);
    return new Operation<>(service, name, answer, true, timeout, options.with(endings));
  }

  /**
   * The same with {@code NAME/confirm} and {@code NAME/release}, as the Spring starter serves them.
   */
  public <R extends Q> Operation<R, A> prepares() {
    return prepares(name + "/confirm", name + "/release");
  }

  /** Fails as {@link CallFailed.Kind#TIMED_OUT} unless some attempt is answered in this time. */
  public <R extends Q> Operation<R, A> within(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("A timeout must be positive, but is " + timeout + ".");
    }
    return new Operation<>(service, name, answer, resent, timeout, options);
  }

  /** Gives a keyed operation another policy than {@link Retry#standard}. */
  public <R extends Q> Operation<R, A> retrying(Retry retry) {
    if (!resent) {
      throw new IllegalArgumentException(
          "An at-most-once call is never sent again. If '%s' honours Idempotency-Key, call keyed() first."
              .formatted(service));
    }
    return with(
        new Options(
            options.method,
            retry,
            options.onCancel,
            options.acceptedIsAnswer,
            options.effect,
            options.keys,
            options.endings));
  }

  /**
   * Tells the service when nobody waits any more for a call that it has accepted with a 202: the
   * call timed out, its branch was cancelled, or the workflow ended. The notice is {@code POST
   * BASE_URL/operation} with the body {@code {}} and that call's {@code Fermata-Call}, and is
   * delivered like an after-commit call.
   */
  public <R extends Q> Operation<R, A> onCancel(String operation) {
    if (operation.isEmpty()) {
      throw new IllegalArgumentException("Name the operation that is told of a cancellation.");
    }
    return with(
        new Options(
            options.method,
            options.retry,
            operation,
            options.acceptedIsAnswer,
            options.effect,
            options.keys,
            options.endings));
  }

  /**
   * Uses another HTTP method than POST. That does not make it keyed: add {@link #keyed} to a GET, a
   * PUT or a DELETE that is safe to repeat. An at-most-once call with side effects must be a POST
   * or a PATCH, since a proxy may repeat any other method. A deploy refuses other such calls if it
   * can see them, and otherwise the workflow is paused before the call is sent.
   */
  public <R extends Q> Operation<R, A> method(String method) {
    if (!method.matches("[A-Z]{1,20}") || method.equals("CONNECT")) {
      throw new IllegalArgumentException("'" + method + "' is no method such as GET or PATCH.");
    }
    return with(
        new Options(
            method,
            options.retry,
            options.onCancel,
            options.acceptedIsAnswer,
            options.effect,
            options.keys,
            options.endings));
  }

  /**
   * Takes a 202 and its body as the answer, in place of waiting for the service to post one. It is
   * for a service that knows nothing of reply tokens, and names a job to poll.
   */
  public <R extends Q> Operation<R, A> acceptedIsAnswer() {
    return with(
        new Options(
            options.method,
            options.retry,
            options.onCancel,
            true,
            options.effect,
            options.keys,
            options.endings));
  }

  /** Leaves out the class, whose hash code differs between JVMs. */
  @Override
  public int hashCode() {
    return 31 * service.hashCode() + name.hashCode();
  }

  private <R extends Q> Operation<R, A> with(Options changed) {
    return new Operation<>(service, name, answer, resent, timeout, changed);
  }
}
