"""Three nodes make once calls to nginx and Apache, over HTTP/1.1 and HTTP/2. It needs both.

The servers have their default settings. They are reloaded again and again, while each node is restarted in turn.
Then they are stopped, and started again while calls wait for them.

What must happen: every workflow commits, and the servers' logs have each call once.
"""

import itertools
import signal
import socket
import subprocess
import threading
import time

from rig import FIRST_PORT, Cluster, expect, main, options, require, temporary_folder, until

from handover_too_large import deploy

SOURCE = """
import dev.fermata.api.*;

public final class Probe {
  public record Wish(String bank) {}
  public record Nothing() {}

  @Workflow
  public static void pay(Flow flow, Wish wish) {
    try {
      flow.call(Operation.<Nothing, Nothing>of(wish.bank(), "pay", Nothing.class), new Nothing());
    } catch (CallFailed e) {
      throw flow.abort(e.kind().name());
    }
  }
}
"""

NGINX, NGINX_HTTP2, APACHE = range(FIRST_PORT + 20, FIRST_PORT + 23)
BANKS = {
    "nginx": f"http://127.0.0.1:{NGINX}",
    "nginx2": f"h2c://127.0.0.1:{NGINX_HTTP2}",
    "apache": f"http://127.0.0.1:{APACHE}",
    "apache2": f"h2c://127.0.0.1:{APACHE}",
}
NGINX_SETTINGS = f"""
daemon off; pid nginx.pid; events {{}}
http {{
  log_format workflows $http_fermata_workflow; access_log nginx.served workflows;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  server {{ listen 127.0.0.1:{NGINX}; listen 127.0.0.1:{NGINX_HTTP2} http2; return 200 '{{}}'; }}
}}
"""
APACHE_SETTINGS = f"""
LoadModule mpm_event_module /usr/lib/apache2/modules/mod_mpm_event.so
LoadModule authz_core_module /usr/lib/apache2/modules/mod_authz_core.so
LoadModule http2_module /usr/lib/apache2/modules/mod_http2.so
ServerName bank.test
Listen 127.0.0.1:{APACHE}
Protocols h2c http/1.1
DefaultRuntimeDir .
DocumentRoot .
PidFile apache.pid
ErrorLog apache.errors
CustomLog apache.served "%{{Fermata-Workflow}}i"
"""


class Servers:
    def __init__(self):
        self.folder = temporary_folder()
        for name, text in ("nginx.conf", NGINX_SETTINGS), ("apache.conf", APACHE_SETTINGS), ("pay", "{}"):
            (self.folder / name).write_text(text)

    def __enter__(self):
        self.nginx = self._run("/usr/sbin/nginx", "-e", "nginx.errors", "-p", self.folder, "-c", "nginx.conf")
        self.apache = self._run("/usr/sbin/apache2", "-DFOREGROUND", "-d", self.folder, "-f", "apache.conf")
        require(until(lambda: listens(NGINX) and listens(APACHE), 30), "the servers did not start")

    def __exit__(self, *_):
        for server in self.nginx, self.apache:
            server.terminate()
            server.wait()

    def _run(self, *command):
        """As root they would change to a user that the namespace may lack. Apache signals its whole group."""
        prefix = "unshare", "--map-user=1", "--map-group=1", "setpriv", "--pdeathsig", "TERM"
        return subprocess.Popen([*prefix, *command], cwd=self.folder, start_new_session=True)

    def reload(self):
        self.nginx.send_signal(signal.SIGHUP)
        self.apache.send_signal(signal.SIGUSR1)

    def served(self):
        """Apache logs a dash for a connection without a request."""
        return sorted(name for log in self.folder.glob("*.served") for name in log.read_text().split() if name != "-")


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def reproduce():
    cluster, servers, names = Cluster(cores=3, heap="1g").found(3), Servers(), []
    deploy(cluster, SOURCE, **BANKS)
    banks, restarted = itertools.cycle(BANKS), threading.Event()

    def begin(count):
        for bank in itertools.islice(banks, count):
            names.append(f"{bank}-{len(names)}")
            cluster.begin(names[-1], "pay", bank=bank)
            time.sleep(0.02)

    def call_and_reload():
        while not restarted.is_set():
            begin(40)
            servers.reload()

    def check():
        for name in names:
            ending = cluster.ending(name, 60)
            expect(ending and ending["state"] == "committed", f"{name} ended as {ending}")
        until(lambda: len(servers.served()) >= len(names), 10)
        expect(servers.served() == sorted(names), f"{len(servers.served())} were served for {len(names)} calls")

    with servers:
        load = threading.Thread(target=call_and_reload, daemon=True)
        load.start()
        for node in cluster.nodes:
            time.sleep(2)
            node.terminate()
            node.start()
            require(until(node.is_ready, 90), f"{node.name} is not ready")
        restarted.set()
        load.join()
        check()
    begin(20)
    with servers:
        check()
    return f"all {len(names)} committed, and each was served once"


if __name__ == "__main__":
    main(reproduce, options(__doc__))
