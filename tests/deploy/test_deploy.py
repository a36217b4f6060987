"""What can be checked of deploy/ with no container engine and no Kubernetes.

Needs helm, promtool, hadolint, kubernetes-validate, openssl and freshet on the PATH.
"""

import contextlib
import http.server
import json
import os
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import pytest
from ports import reserve_port
import yaml

ROOT = Path(__file__).parents[2]
CHART = ROOT / "deploy/helm"
ALERTS = CHART / "monitoring/alerts.yml"
LEAST = {"bucket": "s3://bucket/prefix", "image": {"repository": "freshet"}, "keys": {"secret": "keys"}}
MOST = LEAST | {
    "keys": {"secret": "keys", "hasFile": True},
    "tls": {"secret": "tls"},
    "env": {"FRESHET_SPONSORS": 0},
    "node": {"settings": {"idle-release": 86_400_000, "backlog-limit": "64MiB"}, "cache": {"fill": "64MiB"}},
    "indexer": {"settings": {"threads": 2}},
    "monitoring": {"enabled": True, "dashboard": True},
}
ZONE_FIELD = "metadata.labels['topology.kubernetes.io/zone']"
SECRET = {"api-key": "the-admin-key", "metrics-key": "the-metrics-key"}


def run(*command, text=""):
    done = subprocess.run(command, input=text, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def render(values):
    manifests = run("helm", "template", "test", CHART, "--values", "-", text=json.dumps(values))
    return [each for each in yaml.safe_load_all(manifests) if each]


def test_the_dockerfile_passes_its_linter():
    run("hadolint", ROOT / "Dockerfile")


@pytest.mark.parametrize("values", [LEAST, MOST, LEAST | {"ipv6": True}])
def test_the_chart_renders_valid_objects(values, tmp_path):
    run("helm", "lint", "--strict", CHART, "--values", "-", text=json.dumps(values))
    built_in = [each for each in render(values) if "coreos" not in each["apiVersion"]]
    (tmp_path / "all.yaml").write_text(yaml.safe_dump_all(built_in))
    run("kubernetes-validate", "--strict", "-k", "1.34", tmp_path / "all.yaml")


def test_an_autoscaler_takes_over_the_number_of_nodes(tmp_path: Path) -> None:
    objects = render(LEAST | {"node": {"replicas": 4, "autoscaling": {"enabled": True}}})
    (tmp_path / "all.yaml").write_text(yaml.safe_dump_all(objects))
    run("kubernetes-validate", "--strict", "-k", "1.34", tmp_path / "all.yaml")
    by_kind = {each["kind"]: each for each in objects}
    nodes, scaler = by_kind["StatefulSet"], by_kind["HorizontalPodAutoscaler"]["spec"]
    assert "replicas" not in nodes["spec"] and scaler["minReplicas"] == 4
    assert scaler["scaleTargetRef"]["name"] == nodes["metadata"]["name"]
    exported = (ROOT / "crates/freshet/src/serve/metrics.txt").read_text().split()
    assert [each["pods"]["metric"]["name"] in exported for each in scaler["metrics"]] == [True, True]


def test_turning_the_autoscaler_on_keeps_the_nodes_that_are_running(tmp_path: Path) -> None:
    values = LEAST | {"node": {"autoscaling": {"enabled": True}}}
    replies: dict[str, Any] = {"/version": {"major": "1", "minor": "34", "gitVersion": "v1.34.0"}, "/api": {"versions": ["v1"]}}
    replies["/apis"] = {"groups": []}
    for each in render(values):
        version, kind = each["apiVersion"], each["kind"]
        group, _, short = version.rpartition("/")
        path = f"/apis/{version}" if group else "/api/v1"
        if group and path not in replies:
            replies["/apis"]["groups"].append({"name": group, "versions": [{"groupVersion": version, "version": short}]})
        resource = {"name": kind.lower() + "s", "kind": kind, "namespaced": True, "verbs": ["get"]}
        replies.setdefault(path, {"groupVersion": version, "resources": []})["resources"].append(resource)
        if kind == "StatefulSet":
            replies[f"{path}/namespaces/default/statefulsets/{each['metadata']['name']}"] = each | {"spec": {"replicas": 6}}

    class Kubernetes(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            reply = replies.get(self.path.split("?")[0])
            self.send_response(200 if reply else 404)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(reply or {}).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Kubernetes) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        place = {"server": f"http://127.0.0.1:{server.server_port}"}
        config = {"clusters": [{"name": "it", "cluster": place}], "current-context": "it"}
        (tmp_path / "config").write_text(json.dumps(config | {"contexts": [{"name": "it", "context": {"cluster": "it"}}]}))
        flags = "--dry-run=server", "--disable-openapi-validation", "--take-ownership", "--kubeconfig", tmp_path / "config"
        objects = yaml.safe_load_all(run("helm", "template", "test", CHART, *flags, "--values", "-", text=json.dumps(values)))
        server.shutdown()
    assert [each["spec"].get("replicas") for each in objects if each and each["kind"] == "StatefulSet"] == [6]


def test_a_backup_follows_only_if_it_has_a_destination(tmp_path: Path) -> None:
    own = {"to": "s3://backups/a", "rekey": ["*=default"], "env": {"BACKUP_AWS_REGION": "far"}}
    added = [each for each in render(MOST | {"backup": own}) if each not in render(MOST)]
    deployment, monitor = sorted(added, key=lambda each: each["kind"])
    (tmp_path / "backup.yaml").write_text(yaml.safe_dump(deployment))
    run("kubernetes-validate", "--strict", "-k", "1.34", tmp_path / "backup.yaml")
    (container,) = deployment["spec"]["template"]["spec"]["containers"]
    assert monitor["spec"]["podMetricsEndpoints"][0]["port"] == container["ports"][0]["name"]
    assert {each["name"] for each in container["env"]} == {"FRESHET_BUCKET", "FRESHET_SPONSORS", "BACKUP_AWS_REGION"}
    assert "Usage:" in run("freshet", *container["args"], "--help")


def test_only_an_install_may_create_a_cluster():
    def may_create(values, *flags):
        return "FRESHET_CREATE_CLUSTER" in run("helm", "template", CHART, *flags, "--values", "-", text=json.dumps(values))

    assert may_create(LEAST)
    assert not may_create(LEAST, "--is-upgrade")
    assert not may_create(LEAST | {"createCluster": False})


def pod(kind: str, values: object, *flags: str) -> Any:
    manifests = run("helm", "template", CHART, *flags, "--values", "-", text=json.dumps(values))
    [workload] = [each for each in yaml.safe_load_all(manifests) if each and each["kind"] == kind]
    return workload["spec"]["template"]


def variables(template: Any) -> dict[str, Any]:
    return {each["name"]: each for each in template["spec"]["containers"][0]["env"]}


@pytest.mark.parametrize("kind", ["StatefulSet", "Deployment"])
def test_pods_are_spread_over_zones_and_know_their_own(kind: str) -> None:
    template = pod(kind, LEAST)
    assert variables(template)["FRESHET_ZONE"]["valueFrom"]["fieldRef"]["fieldPath"] == ZONE_FIELD
    spreads = template["spec"]["topologySpreadConstraints"]
    assert [each["topologyKey"] for each in spreads] == ["topology.kubernetes.io/zone", "kubernetes.io/hostname"]
    assert all(each["labelSelector"]["matchLabels"] == template["metadata"]["labels"] for each in spreads)


def test_nodes_have_exclusive_names_unless_that_is_turned_off() -> None:
    for node, expected in [({}, "true"), ({"exclusiveName": False}, "false")]:
        assert variables(pod("StatefulSet", LEAST | {"node": node}))["FRESHET_EXCLUSIVE_NAME"]["value"] == expected


@pytest.mark.parametrize("kind", ["StatefulSet", "Deployment"])
def test_pods_take_further_labels_and_volumes(kind: str) -> None:
    volume, mount = {"name": "ca", "configMap": {"name": "ca"}}, {"name": "ca", "mountPath": "/etc/ca"}
    label = "azure.workload.identity/use"
    template = pod(kind, LEAST | {"podLabels": {label: True}, "extraVolumes": [volume], "extraVolumeMounts": [mount]})
    assert template["metadata"]["labels"][label] == "true"
    assert volume in template["spec"]["volumes"]
    assert mount in template["spec"]["containers"][0]["volumeMounts"]


@pytest.mark.parametrize(("version", "pause"), [("1.34.2-eks-1", 35), ("1.35.0-gke.1", 5)])
def test_a_node_waits_before_it_stops_where_kubernetes_would_not(version: str, pause: int) -> None:
    spec = pod("StatefulSet", LEAST, "--kube-version", version)["spec"]
    assert spec["containers"][0]["lifecycle"]["preStop"]["exec"]["command"] == ["sleep", str(pause)]
    assert spec["terminationGracePeriodSeconds"] > pause + 120


def test_each_alert_fires_for_its_trouble_and_has_advice():
    run("promtool", "check", "rules", ALERTS)
    stories = Path(__file__).with_name("alerts.test.yml")
    run("promtool", "test", "rules", stories)
    for rule in yaml.safe_load(ALERTS.read_text())["groups"][0]["rules"]:
        assert rule["alert"] in stories.read_text()
        assert rule["alert"] in (ROOT / "docs/operating/monitoring.md").read_text()


def test_the_dashboards_queries_are_valid(tmp_path):
    panels = json.loads((CHART / "monitoring/dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    rules = [{"record": f"q{n}", "expr": it.replace("$__rate_interval", "1m")} for n, it in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    run("promtool", "check", "rules", tmp_path / "rules.yml")


@contextlib.contextmanager
def process(arguments, environment=None):
    child = subprocess.Popen(["freshet", *arguments], env={"PATH": os.environ["PATH"]} | (environment or {}))
    try:
        yield
        child.terminate()
        assert child.wait(135) == 0 or arguments[0] == "emulator"
    finally:
        child.kill()


def environment_of(container, root):
    """As the kubelet would make it, with the volumes under `root`."""
    fields = {"metadata.name": container["name"], "status.podIP": "127.0.0.1", ZONE_FIELD: "zone-a"}
    environment = {}
    for variable in container["env"]:
        source = variable.get("valueFrom", {})
        if "fieldRef" in source:
            value = fields[source["fieldRef"]["fieldPath"]]
        else:
            value = SECRET[source["secretKeyRef"]["key"]] if source else variable["value"]
        for name, earlier in environment.items():
            value = value.replace(f"$({name})", earlier)
        is_mounted = any(value.startswith(mount["mountPath"]) for mount in container["volumeMounts"])
        environment[variable["name"]] = f"{root}{value}" if is_mounted else value
    return environment


def scrapers_key():
    [monitor] = [each for each in render(MOST) if each["kind"] == "ServiceMonitor"]
    [endpoint] = monitor["spec"]["endpoints"]
    return SECRET[endpoint["authorization"]["credentials"]["key"]]


def get(url, key):
    """Tries for a minute, and like the kubelet accepts any certificate."""
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key}"})
    for _ in range(300):
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(request, context=ssl._create_unverified_context()).read().decode()
        time.sleep(0.2)
    pytest.fail(f"{url} never answered")


@pytest.mark.parametrize("values", [LEAST, MOST])
def test_the_charts_containers_form_a_cluster_and_stop_cleanly(values, tmp_path):
    keys, tls = tmp_path / "etc/freshet/keys", tmp_path / "etc/freshet/tls"
    keys.mkdir(parents=True), tls.mkdir()
    run("freshet", "key", "tenant", "--access=read", "--prefix=tenant-", "--keys-file", keys / "keys.toml")
    run(*"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test".split(),
        "-keyout", tls / "tls.key", "-out", tls / "tls.crt")
    bucket = f"127.0.0.1:{reserve_port()}"
    credentials = {"AWS_ENDPOINT": f"http://{bucket}", "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
    with contextlib.ExitStack() as running:
        running.enter_context(process(["emulator", "--listen", bucket, "--data", tmp_path / "bucket"]))
        # As in Kubernetes, neither waits for the other to be ready: only a node can create the cluster.
        started = []
        for kind in ["Deployment", "StatefulSet"]:
            port = reserve_port()
            [workload] = [each for each in render(values | {"port": port}) if each["kind"] == kind]
            [container] = workload["spec"]["template"]["spec"]["containers"]
            running.enter_context(process(container["args"], environment_of(container, tmp_path) | credentials))
            started.append((container, port))
        for container, port in started:
            get(f"{container['readinessProbe']['httpGet']['scheme'].lower()}://127.0.0.1:{port}/readyz", "none")
        for container, port in started:
            for probe in [container["livenessProbe"]["httpGet"], container["readinessProbe"]["httpGet"]]:
                url = f"{probe['scheme'].lower()}://127.0.0.1:{port}"
                get(url + probe["path"], "none")
            metrics = get(f"{url}/metrics", scrapers_key())
            assert "freshet_ready 1" in metrics and 'members{role="indexer"} 1' in metrics
        # Prometheus's key can do nothing else. `url` is now the node's.
        deletion = urllib.request.Request(
            f"{url}/v2/namespaces/any", method="DELETE", headers={"Authorization": f"Bearer {scrapers_key()}"})
        with pytest.raises(urllib.error.HTTPError, match="403"):
            urllib.request.urlopen(deletion, context=ssl._create_unverified_context())
