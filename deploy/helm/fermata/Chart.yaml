apiVersion: v2
name: fermata
description: A replicated tuple space with durable continuations.
type: application
version: 0.7.0
appVersion: 0.7.0
