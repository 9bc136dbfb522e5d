# A participant that set a role could never be confirmed

Found by a model that wrote none of the code.

## How it showed

The method began with `set local role`, as is usual with row-level security. The sale committed, and every confirm got "permission denied to finish prepared transaction". After `set local search_path`, no prepare found `fermata_votes`.

## Cause

The role in force at the `PREPARE` owns the transaction, and only its owner may end it.

## Fix

The connection that will end the transaction says which role it has, and where the table is. The prepare runs deferred triggers, and then takes that role. It is refused if it finds itself in another database, as behind a routing `DataSource`.

An ending that is denied takes the owner's role if it may. That frees what was stuck before, and covers a user that was replaced by one with its rights.

## Test

`tenant` in `ParticipantIT.whatAMethodAsksForIsObeyed`, and `whatAnotherOfTheUsersRolesHasPreparedIsEnded`.

The simulation has no Spring and no PostgreSQL. The tests' application was a superuser, and is none now.

## Cost

A few more round trips for each prepare.
