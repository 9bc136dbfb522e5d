#!/usr/bin/env bash
# train.sh CACHE PORT FLAG...: records 20 s of purchases on three nodes, and makes an AOT cache of the first's.
cache=$1 port=$2 dir=$(mktemp -d)
shift 2
./fermata up --dir "$dir/c" --port "$port" --shards 12 --node-flag=--lanes=4 "${@/#/--jvm-flag=}" \
  --jvm-flag=-XX:AOTMode=record "--jvm-flag=-XX:AOTConfiguration=$dir/%p.conf"
urls=$(printf 'http://127.0.0.1:%d,' "$port" $((port + 2)) $((port + 4)))
./fermata bench --cluster "${urls%,}" --rate 800 --warm-up 15 --duration 5 --reads 0.1
./fermata down --dir "$dir/c"
"$(./fermata jdk)/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseCompactObjectHeaders -Xmx2g "${@/*Shenandoah*/-XX:+UseG1GC}" \
  -XX:AOTMode=create "-XX:AOTConfiguration=$(find "$dir" -name '*.conf' | head -1)" "-XX:AOTCache=$cache" \
  -cp "$PWD/cli/target/fermata.jar:$PWD/cli/target/lib/*"
rm -r "$dir"
