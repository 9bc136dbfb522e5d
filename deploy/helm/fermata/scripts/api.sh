#!/bin/bash
# Comes before each of the other scripts.
set -euo pipefail

# Asks Kubernetes for a path, as the pod's service account. Further arguments go to curl.
api() {
  local account=/var/run/secrets/kubernetes.io/serviceaccount host=$KUBERNETES_SERVICE_HOST
  [[ $host != *:* ]] || host=[$host]
  curl --silent --show-error --fail-with-body --max-time 20 --noproxy '*' --cacert "$account/ca.crt" \
    --header @<(echo "Authorization: Bearer $(<"$account/token")") \
    "https://$host:$KUBERNETES_SERVICE_PORT$1" "${@:2}"
}
