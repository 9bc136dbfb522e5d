# `certify` replaced an authority's keys

## How it showed

A tester of the clients and connectors moved `authority.pem` to a client, and certified one more host. The only copy of the authority's key was overwritten.

## Cause

A missing certificate was taken for an interrupted creation, which was done again.

## Fix

`certify` refuses a folder that has either key but no certificate, and says what to do.

## Test

`ReloadTest.anAuthorityThatLacksItsCertificateKeepsItsKeys`, which failed before the fix.

## Cost

A creation that really was interrupted needs an empty folder.
