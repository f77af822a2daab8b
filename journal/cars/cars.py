#!/usr/bin/env python3
"""Generates used cars, whose attributes are sparse, multi-valued and correlated. See journal/cars.md."""

import argparse
import bisect
import http.client
import itertools
import json
import math
import multiprocessing
import random
import sys
import time
import urllib.parse
from pathlib import Path
from typing import Any

CHUNK_SIZE = 1_000
NEWEST_MILLIS = 1_767_225_600_000
DAY_MILLIS = 86_400_000
SYLLABLES = [consonant + vowel for consonant in "bdfgklmnprstvz" for vowel in "aeiou"]


def create_word(number: int) -> str:
    digits = [number % 70, number // 70 % 70] + ([number // 4900] if number >= 4900 else [])
    return "".join(SYLLABLES[(digit * 37 + digits[0] * index) % 70] for index, digit in enumerate(digits))


class Zipf:
    """Draws from values with a probability proportional to 1 / rank ** exponent."""

    def __init__(self, values: Any, exponent: float = 1.0) -> None:
        self.values = values.split() if isinstance(values, str) else list(values)
        self.weights = list(itertools.accumulate(rank**-exponent for rank in range(1, len(self.values) + 1)))

    def draw_value(self, generator: random.Random) -> Any:
        return self.values[bisect.bisect(self.weights, generator.random() * self.weights[-1])]

    def draw_values(self, generator: random.Random, count: int) -> list[Any]:
        return generator.choices(self.values, cum_weights=self.weights, k=count)

    def draw_distinct(self, generator: random.Random, count: int) -> list[Any]:
        return list(dict.fromkeys(self.draw_values(generator, count)))


MAKES = Zipf(range(70), 1.1)
MODELS = Zipf(range(25), 1.2)
TRIMS = Zipf([create_word(3000 + number) for number in range(400)], 0.8)
WORDS = Zipf([create_word(5000 + number) for number in range(60_000)])
DEALERS = Zipf(range(40_000), 0.6)
CITIES = Zipf(range(3_000), 0.9)
BODIES = Zipf("suv hatchback estate sedan van coupe convertible pickup")
FUELS = Zipf("petrol diesel hybrid electric plugin_hybrid lpg", 1.3)
FEATURES = Zipf([f"feature_{number}" for number in range(180)], 0.7)
# Each entry has the share of the cars with the field, its values, and the maximum length of its array (0 for a scalar).
OPTIONAL_FIELDS = {
    "color": (0.95, Zipf("black grey white blue silver red green brown beige orange yellow purple"), 0),
    "transmission": (0.98, Zipf("automatic manual semi_automatic", 1.5), 0),
    "drive": (0.6, Zipf("front all rear"), 0),
    "upholstery": (0.5, Zipf("cloth leather part_leather alcantara velour"), 0),
    "emission_class": (0.7, Zipf("euro6d euro6 euro5 euro4 euro3"), 0),
    "doors": (0.9, Zipf([5, 3, 4, 2], 2), 0),
    "seats": (0.85, Zipf([5, 4, 7, 2, 9, 8], 2), 0),
    "owners": (0.55, Zipf(range(1, 7), 1.3), 0),
    "warranty_months": (0.3, Zipf([12, 24, 6, 36, 60]), 0),
    "towing_kg": (0.15, Zipf(range(1200, 3600, 100), 0.5), 0),
    "accident_free": (0.65, Zipf([True, False], 3), 0),
    "service_history": (0.45, Zipf([True, False], 2), 0),
    "safety": (0.75, Zipf([f"safety_{number}" for number in range(30)], 0.6), 10),
    "badges": (0.2, Zipf("great_price certified price_drop home_delivery video new_arrival"), 3),
    "wheel_inches": (0.35, Zipf([17, 16, 18, 19, 15, 20, 21]), 3),
    "finance_months": (0.25, Zipf([36, 48, 24, 60, 12, 72]), 4),
    "delivery_regions": (0.1, Zipf([f"region_{number}" for number in range(16)], 0.3), 8),
}


def create_car(generator: random.Random) -> dict[str, Any]:
    make = MAKES.draw_value(generator)
    model = make * 25 + MODELS.draw_value(generator)
    dealer = DEALERS.draw_value(generator) if generator.random() < 0.7 else None
    city = CITIES.draw_value(generator) if dealer is None else dealer * dealer % 2_999 // (1 + dealer % 7)
    age = min(35, int(generator.gammavariate(2, 3.5)))
    fuel = FUELS.draw_value(generator) if age < 10 else generator.choice(["petrol", "diesel"])
    listed = NEWEST_MILLIS - int(generator.expovariate(1 / 45) * DAY_MILLIS)
    car = {
        "make": create_word(make),
        "model": create_word(100 + model),
        "body": BODIES.values[model % 8] if generator.random() < 0.6 else BODIES.draw_value(generator),
        "fuel": fuel,
        "year": 2025 - age,
        "mileage": int((age + 0.1) * generator.lognormvariate(9.4, 0.45)),
        "price": 10 * int((2_200 + model * 7_919 % 5_000) * 0.88**age * generator.lognormvariate(0, 0.2) + 30),
        "power_kw": 50 + model * 31 % 150 + 15 * generator.randrange(5),
        "listed": listed,
        "city": f"city_{city}",
        "location": {
            "lat": round(47.5 + city * 0.618034 % 1 * 7 + generator.gauss(0, 0.04), 5),
            "lon": round(6.0 + city * math.sqrt(2) % 1 * 9 + generator.gauss(0, 0.06), 5),
        },
        "vin": f"{generator.getrandbits(68):017X}",
        "seller_type": "private" if dealer is None else "dealer",
        "photo_count": generator.randrange(31),
        "features": FEATURES.draw_distinct(generator, generator.randrange(3, max(8, 36 - 2 * age))),
    }
    for name, (share, values, max_length) in OPTIONAL_FIELDS.items():
        if generator.random() < share:
            length = generator.randint(1, max_length) if max_length else 0
            car[name] = values.draw_distinct(generator, length) if length else values.draw_value(generator)
    trim = TRIMS.draw_value(generator)
    if generator.random() < 0.7:
        car["trim"] = trim
    if dealer is not None:
        car["dealer"] = {"id": f"dealer_{dealer}", "rating": 2.5 + dealer * 13 % 26 / 10}
    if "finance_months" in car:
        car["monthly_rate"] = round(car["price"] / generator.uniform(50, 90), 2)
    if fuel in ("electric", "plugin_hybrid"):
        car["battery_kwh"] = generator.randrange(80, 220 if fuel == "plugin_hybrid" else 1_100) / 10
        car["range_km"] = int(car["battery_kwh"] * generator.uniform(4.5, 6.5))
        car["plugs"] = ["type2", *generator.sample(["ccs", "chademo", "schuko"], generator.randrange(3))]
    elif generator.random() < 0.8:
        car["consumption"] = round(generator.lognormvariate(1.8, 0.25), 1)
    if generator.random() < 0.4:
        car["inspection_due"] = NEWEST_MILLIS + generator.randrange(730) * DAY_MILLIS
    if generator.random() < 0.15:
        car["price_changes"] = sorted(generator.randint(listed, NEWEST_MILLIS) for _ in range(generator.randint(1, 4)))
    car["title"] = " ".join([car["make"], car["model"], trim, *WORDS.draw_values(generator, generator.randrange(1, 5))])
    if generator.random() < 0.85:
        car["description"] = " ".join(WORDS.draw_values(generator, generator.randrange(10, 60)))
    return car


def create_sources(options: argparse.Namespace, first_id: int) -> list[str]:
    """Each chunk has its own generator, so the cars do not depend on the number of processes."""
    generator = random.Random(f"{options.seed}/{first_id}")
    count = min(CHUNK_SIZE, options.count - first_id)
    return [json.dumps(create_car(generator), separators=(",", ":")) for _ in range(count)]


def send_request(url: str, method: str, path: str, body: str) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=120)
    connection.request(method, path, body.encode(), {"Content-Type": "application/json"})
    response = connection.getresponse()
    return response.status, response.read()


def load_chunk(task: tuple[argparse.Namespace, int]) -> str:
    """Returns the NDJSON if options.url is empty. Otherwise repeats each bulk until it has no error."""
    options, first_id = task
    sources = create_sources(options, first_id)
    body = "".join(f'{{"index":{{"_id":"{first_id + index}"}}}}\n{source}\n' for index, source in enumerate(sources))
    for url in options.url:
        for attempt in itertools.count(1):
            status, content = send_request(url, "POST", "/cars/_bulk", body)
            if status == 200 and b'"errors":false' in content[:100]:
                break
            if attempt == 100:
                raise RuntimeError(f"{url} returned {status} for the bulk at id {first_id}: {content[:500]!r}")
            time.sleep(0.5)
    return "" if options.url else "\n".join(sources) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("count", type=int)
    parser.add_argument("--url", action="append", default=[], help="creates and loads the index cars; default: stdout")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    definition = json.loads(Path(__file__).with_name("index.json").read_text())
    definition["settings"]["number_of_shards"] = options.shards
    for url in options.url:
        status, content = send_request(url, "PUT", "/cars", json.dumps(definition))
        if status != 200:
            sys.exit(f"{url} returned {status} for PUT /cars: {content!r}")
    with multiprocessing.Pool(options.processes) as pool:
        tasks = ((options, first_id) for first_id in range(0, options.count, CHUNK_SIZE))
        sys.stdout.writelines(pool.imap(load_chunk, tasks))


if __name__ == "__main__":
    main()
