import {
  type Abortable,
  type ChangePage,
  Client,
  type Query,
  type Snapshot,
  type Status,
  type Transaction,
} from "./client.js";
import type { ClientOptions } from "./nodes.js";
import { type Call, type HandlerOptions, type Participant, type Served, Service } from "./service.js";

/** The shape of what `fermata types` writes. */
export interface Types {
  workflows: Record<string, { input: unknown; result: unknown }>;
  mailboxes: Record<string, { message: unknown; reply: unknown }>;
  channels: Record<string, unknown>;
  services: Record<string, Operations>;
}

type Operations = Record<string, { request: unknown; answer: unknown }>;

type Item<Part extends keyof Transaction> = NonNullable<Transaction[Part]>[number];

/** One of `Plain` for each channel, with that channel's tuple, or some of its fields as the match. */
type OnChannel<Plain, Tuples, Name extends keyof Tuples = keyof Tuples> = {
  [C in Name]: {
    [Field in keyof Plain]: Field extends "channel"
      ? C
      : Field extends "tuple"
        ? Tuples[C]
        : Field extends "match"
          ? Partial<Tuples[C]>
          : Plain[Field];
  };
}[Name];

type TypedTransaction<Tuples> = { [Part in keyof Transaction]: OnChannel<Item<Part>, Tuples>[] };

interface TypedCalls<T extends Types> {
  start<W extends keyof T["workflows"]>(
    id: string,
    type: W,
    input: T["workflows"][W]["input"],
    options?: Abortable,
  ): Promise<Status<T["workflows"][W]["result"]>>;
  run<W extends keyof T["workflows"]>(
    id: string,
    type: W,
    input: T["workflows"][W]["input"],
    options?: Abortable,
  ): Promise<T["workflows"][W]["result"]>;
  send<M extends keyof T["mailboxes"]>(
    id: string,
    mailbox: M,
    messageId: string,
    body: T["mailboxes"][M]["message"],
    options?: Abortable,
  ): Promise<void>;
  ask<M extends keyof T["mailboxes"]>(
    id: string,
    mailbox: M,
    messageId: string,
    body: T["mailboxes"][M]["message"],
    options?: Abortable,
  ): Promise<T["mailboxes"][M]["reply"]>;
  transact(id: string, transaction: TypedTransaction<T["channels"]>, options?: Abortable): Promise<Status>;
  read<C extends keyof T["channels"]>(
    queries: ({ channel: C } & OnChannel<Query, T["channels"]>)[],
    options?: Abortable,
  ): Promise<Snapshot<T["channels"][C]>>;
  changes<C extends keyof T["channels"]>(
    channel: C,
    options?: Parameters<Client["changes"]>[1],
  ): AsyncGenerator<ChangePage<T["channels"][C]>>;
}

/** A `Client` that takes only the names and the fields that the deployed programs have. */
export type TypedClient<T extends Types> = Omit<Client, keyof TypedCalls<T>> & TypedCalls<T>;

/** It may return nothing once it has called `answerLater`. */
type TypedHandler<O extends Operations[string]> = (
  request: O["request"],
  call: Call,
) => O["answer"] | void | Promise<O["answer"] | void>;

/** A `Service` whose handlers must fit the operations that the deployed programs call. */
export interface TypedService<Ops extends Operations> extends Served {
  on<O extends keyof Ops>(operation: O, handler: TypedHandler<Ops[O]>, options?: HandlerOptions): this;
  participant<O extends keyof Ops>(
    operation: O,
    participant: Omit<Participant<never>, "prepare"> & { prepare: TypedHandler<Ops[O]> },
    options?: HandlerOptions,
  ): this;
}

export interface TypedClasses<T extends Types> {
  Client: new (options: ClientOptions) => TypedClient<T>;
  Service: new <S extends keyof T["services"]>(name: S) => TypedService<T["services"][S]>;
}

/** The very classes `Client` and `Service`, with a program's types. Nothing is checked at run time. */
export function withTypes<T extends Types>(): TypedClasses<T> {
  return { Client, Service } as unknown as TypedClasses<T>;
}
