"""Lets the README's example run where a mirror of Hugging Face lacks its model.

It runs in the example's folder and environment, with the model's name as its argument. If the hub
refuses that name, it distils a commoner model into a folder of that name, which model2vec then
loads instead. Any other failure is passed on.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np
from huggingface_hub import hf_hub_download
from huggingface_hub.errors import HfHubHTTPError
from model2vec import StaticModel
from tokenizers import Tokenizer

STAND_IN = "Xenova/all-MiniLM-L6-v2"
README = Path(__file__).parent.parent / "README.md"


def distil_into(folder):
    """Gives each token of the README the embedding that it has as a sentence by itself."""
    subprocess.check_call([sys.executable, "-m", "pip", "install", "--quiet", "onnxruntime"])
    import onnxruntime

    model = onnxruntime.InferenceSession(hf_hub_download(STAND_IN, "onnx/model.onnx"))
    tokenizer = Tokenizer.from_file(hf_hub_download(STAND_IN, "tokenizer.json"))
    tokenizer.no_padding()
    tokenizer.no_truncation()
    first, *tokens, last = tokenizer.encode(README.read_text()).ids
    tokens = sorted(set(tokens))
    ids = np.array([[first, token, last] for token in tokens])
    inputs = {"input_ids": ids, "attention_mask": 0 * ids + 1, "token_type_ids": 0 * ids}
    known = model.run(None, inputs)[0].mean(axis=1)
    embeddings = np.zeros((tokenizer.get_vocab_size(), known.shape[1]), np.float32)
    embeddings[tokens] = known
    StaticModel(embeddings, tokenizer).save_pretrained(folder)


if __name__ == "__main__":
    [name] = sys.argv[1:]
    try:
        StaticModel.from_pretrained(name)
    except HfHubHTTPError as error:
        if error.response.status_code not in (403, 404):
            raise
        distil_into(name)
        print(f"The hub does not serve {name}, so {STAND_IN} stands in for it.")
