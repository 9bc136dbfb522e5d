create table if not exists prices (item varchar(100) primary key, price decimal(12, 2) not null);

create table if not exists approvals (
  call_key varchar(100) primary key,
  order_id varchar(256) not null,
  reply_token varchar(1000) not null
);

create table if not exists invoices (
  call_key varchar(100) primary key,
  order_id varchar(256) not null,
  customer varchar(100) not null,
  total decimal(14, 2) not null
);

create table if not exists balances (customer varchar(100) primary key, owed decimal(14, 2) not null);
