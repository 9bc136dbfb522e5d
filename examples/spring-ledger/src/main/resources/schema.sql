create table if not exists accounts (name text primary key, cents bigint not null check (cents >= 0));
create table if not exists entries (sale text not null, account text not null, cents bigint not null);
