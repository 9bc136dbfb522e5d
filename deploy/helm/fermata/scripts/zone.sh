#!/bin/bash
# Writes the zone of the pod's machine to a file, which is empty if the machine has none.
api "/api/v1/nodes/$MACHINE" |
  jq --join-output '.metadata.labels["topology.kubernetes.io/zone"] // ""' >/etc/fermata/machine/zone
