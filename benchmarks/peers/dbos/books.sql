create table accounts (
  channel text,
  key text,
  balance bigint not null check (balance >= 0),
  primary key (channel, key)
) with (fillfactor = 50);

create table orders (id text primary key, buyer text not null, body json not null);

-- One round trip and one transaction, which a repeated step leaves as it was.
create function settle(purchase text, buyer text, body json) returns void language plpgsql as $$
declare
  line json;
begin
  insert into orders values (purchase, buyer, body) on conflict do nothing;
  if not found then return; end if;
  update accounts set balance = balance - (body->>'amount')::bigint
    where channel = 'escrow' and key = buyer;
  -- The hottest rows last, and in one order, so that no two purchases deadlock.
  for line in select value from json_array_elements(body->'lines') order by value->>'item' loop
    update accounts set balance = balance - (line->>'quantity')::bigint
      where channel = 'stock' and key = line->>'item';
  end loop;
end $$;
