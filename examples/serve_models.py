"""Serves two small models on this machine's CPU, for `freshet serve --models examples/models.toml`.

    pip install numpy safetensors huggingface_hub 'tokenizers<1'
    python3 examples/serve_models.py [PORT]

MiniLM embeds, at /v1/embeddings, and a cross-encoder reranks, at /v1/rerank. The first start downloads 180 MB from
Hugging Face. Both are BERT, which is short enough to write out here. In production, use a real inference server.
"""

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from safetensors.numpy import load_file
from tokenizers import Tokenizer

Floats: TypeAlias = NDArray[np.float32]
Json = dict[str, Any]


class Bert:
    """An encoder that takes one text, or one pair, at a time. So a result never depends on its batch."""

    def __init__(self, name: str, max_tokens: int) -> None:
        self.name = name
        weights = load_file(hf_hub_download(name, "model.safetensors"))
        self.weights: dict[str, Floats] = {key.removeprefix("bert."): value for key, value in weights.items()}
        self.config = json.loads(Path(hf_hub_download(name, "config.json")).read_text())
        self.tokenizer = Tokenizer.from_file(hf_hub_download(name, "tokenizer.json"))
        self.tokenizer.no_padding()
        self.tokenizer.enable_truncation(max_tokens)
        # One text already uses every core.
        self.turn = threading.Lock()

    def dense(self, name: str, x: Floats) -> Floats:
        return x @ self.weights[f"{name}.weight"].T + self.weights[f"{name}.bias"]

    def normalize(self, name: str, x: Floats) -> Floats:
        x = (x - x.mean(-1, keepdims=True)) / np.sqrt(x.var(-1, keepdims=True) + self.config["layer_norm_eps"])
        return x * self.weights[f"{name}.LayerNorm.weight"] + self.weights[f"{name}.LayerNorm.bias"]

    def attend(self, name: str, x: Floats) -> Floats:
        shape = (len(x), self.config["num_attention_heads"], -1)
        queries, keys, values = (
            self.dense(f"{name}.{part}", x).reshape(shape).swapaxes(0, 1) for part in ("query", "key", "value")
        )
        scores = queries @ keys.swapaxes(1, 2) * keys.shape[-1] ** -0.5
        shares = np.exp(scores - scores.max(-1, keepdims=True))
        mixed: Floats = shares @ values / shares.sum(-1, keepdims=True)
        return mixed.swapaxes(0, 1).reshape(x.shape)

    def encode(self, *texts: str) -> Floats:
        """A vector for each token."""
        tokens = self.tokenizer.encode(*texts)
        rows = {"word": tokens.ids, "token_type": tokens.type_ids, "position": list(range(len(tokens.ids)))}
        tables = [self.weights[f"embeddings.{table}_embeddings.weight"][ids] for table, ids in rows.items()]
        with self.turn:
            x = self.normalize("embeddings", tables[0] + tables[1] + tables[2])
            for number in range(self.config["num_hidden_layers"]):
                layer = f"encoder.layer.{number}"
                attended = self.dense(f"{layer}.attention.output.dense", self.attend(f"{layer}.attention.self", x))
                x = self.normalize(f"{layer}.attention.output", x + attended)
                wide = gelu(self.dense(f"{layer}.intermediate.dense", x))
                x = self.normalize(f"{layer}.output", x + self.dense(f"{layer}.output.dense", wide))
        return x


def gelu(x: Floats) -> Floats:
    """The usual approximation, since NumPy has no error function."""
    smoothed: Floats = 0.5 * x * (1 + np.tanh(0.7978845608 * x * (1 + 0.044715 * x * x)))
    return smoothed


def embed(model: Bert, request: Json) -> Json:
    if request.get("dimensions", model.config["hidden_size"]) != model.config["hidden_size"]:
        raise ValueError("this model's vectors cannot be shortened")
    data, tokens = [], 0
    for index, text in enumerate([request["input"]] if isinstance(request["input"], str) else request["input"]):
        states = model.encode(text)
        mean = states.mean(0)
        data.append({"index": index, "embedding": (mean / np.linalg.norm(mean)).tolist()})
        tokens += len(states)
    return {"data": data, "usage": {"total_tokens": tokens}}


def rerank(model: Bert, request: Json) -> Json:
    def score(text: str) -> float:
        first = model.encode(request["query"], text)[0]
        return float(model.dense("classifier", np.tanh(model.dense("pooler.dense", first)))[0])

    return {"results": [{"index": n, "relevance_score": score(text)} for n, text in enumerate(request["documents"])]}


def serve(port: int) -> None:
    calls = {
        "/v1/embeddings": (embed, Bert("sentence-transformers/all-MiniLM-L6-v2", 256)),
        "/v1/rerank": (rerank, Bert("cross-encoder/ms-marco-MiniLM-L6-v2", 512)),
    }

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self) -> None:
            try:
                request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                call, model = calls[self.path]
                if request["model"] != model.name:
                    raise ValueError(f"the model here is {model.name}")
                status, reply = 200, call(model, request)
            except (KeyError, TypeError, ValueError) as error:
                status, reply = 400, {"error": {"message": repr(error)}}
            body = json.dumps(reply).encode()
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
            """Only errors are printed."""

    ThreadingHTTPServer.request_queue_size = 128
    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        print(f"ready at http://127.0.0.1:{server.server_port}", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    serve(int(sys.argv[1]) if len(sys.argv) > 1 else 8070)
