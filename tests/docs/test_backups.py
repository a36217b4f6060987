"""The drill: docs/operating/backups.md is followed word for word, and the first bucket is destroyed on the way."""

import re
import shlex

from ports import reserve_port
from test_docs import BLOCK, PROGRAMS, ROOT, run

SETTING_UP = """
export PATH={programs}:$PATH BACKUP_AWS_ENDPOINT=http://127.0.0.1:{backups}
freshet emulator --listen 127.0.0.1:{backups} --data backups &
start() {{
  export AWS_ENDPOINT=http://127.0.0.1:$1 FRESHET_URL=http://127.0.0.1:$2
  freshet emulator --listen "127.0.0.1:$1" --data bucket & bucket=$!
  freshet node --create-cluster --bucket "$3" --listen "127.0.0.1:$2" --threads 2 --allow-keyless & node=$!
  until curl -s "$FRESHET_URL/readyz" >/dev/null; do kill -0 "$node"; sleep 0.2; done
}}
write() {{ curl -s --retry 9 "$FRESHET_URL/v2/namespaces/$1" -H "Idempotency-Key: $1" -d "$2" >/dev/null; }}
start {first_bucket} {first_node} s3://my-bucket/freshet
write cases '{{"upsert_rows": [{{"id": 1, "text": "a lease"}}]}}'
write acme-1 '{{"upsert_rows": [{{"id": 1, "text": "a merger"}}]}}'
write acme-hold '{{"branch_from_namespace": "acme-1", "read_only": true}}'
"""

DISASTER = """
kill -9 "$node" "$bucket"
wait "$node" "$bucket" || true
rm -r bucket
start {second_bucket} {second_node} s3://my-new-bucket/freshet
"""

# What follows each section's own commands.
CHECKS = {
    "Restoring a namespace": "freshet export cases-restored | grep 'a lease'\n" + DISASTER,
    "Restoring a cluster": "freshet export cases | grep 'a lease'\nfreshet export acme-hold | grep 'a merger'\n",
}


def test_the_guide_brings_a_cluster_back_after_its_bucket_is_destroyed(tmp_path, capfd):
    names = ["backups", "first_bucket", "first_node", "second_bucket", "second_node"]
    values = {name: reserve_port() for name in names} | {"programs": shlex.quote(str(PROGRAMS))}
    script, checks = SETTING_UP.format(**values), dict(CHECKS)
    for section in re.split(r"^## ", (ROOT / "docs/operating/backups.md").read_text(), flags=re.M):
        script += "".join(code for _, tag, code in BLOCK.findall(section) if tag == "sh")
        script += checks.pop(section.partition("\n")[0], "").format(**values)
    assert checks == {}
    run(script, tmp_path, AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", AWS_METADATA_ENDPOINT="http://127.0.0.1:9")
    printed = capfd.readouterr().out
    for expected in ["holds 3 namespaces", "is sound.", "Restored 3 namespaces", "acme-1: erased", "acme-hold: SPARED"]:
        assert expected in printed
