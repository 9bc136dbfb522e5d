-- Amounts are text, since SQLite would round a decimal to a binary fraction.

-- An item's latest delivery gives its price.
create table if not exists deliveries (
  number integer primary key,
  id text not null unique,
  item text not null,
  price text not null
);
create index if not exists deliveries_by_item on deliveries (item);

create table if not exists approvals (
  call_key text primary key,
  order_id text not null,
  reply_token text not null
);

create table if not exists invoices (
  call_key text primary key,
  order_id text not null,
  customer text not null,
  total text not null
);

create table if not exists balances (customer text primary key, owed text not null);
