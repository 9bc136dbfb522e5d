# Two more ways in which an annotation was ignored

Found by a model that wrote none of the code, on real nodes.

## How it showed

A discount of 300 was read as 0. The Java client ignored `@JsonNaming` on a record's interface. Client, deploy and nodes all ignored an annotation of the program's own with `@JacksonAnnotationsInside`.

## Cause

The fix for inherited annotations had changed only the nodes' codec. And both codecs knew an annotation by its package.

## Fix

A deploy refuses such a bundle, and the test kit packs its class so that it sees the same. The client leaves to Jackson what a deploy refuses as inherited or bundled. Annotations of `javax.json` are refused too. Obeying those would have changed the JSON of programs that already run.

The first fix passed its test and failed on real nodes. The test had asked about a class of the class path, but a program's loader drops what no code reaches, such as an annotation's class.

The rule has since been [written once](1493-client-has-its-own-encoder.md).

## Test

`InheritedAnnotationsTest`, which now holds the client to the same cases, and `BundledAnnotationsTest`, which deploys. The simulation's programs have no annotations.

## Cost

A program with such an annotation must spell it out before its next deploy.
