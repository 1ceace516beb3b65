"""Finds the relative links of a Markdown file, and those without a target."""

import re


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```$", "", path.read_text(), flags=re.M | re.S)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(path):
    """Returns the target path and the anchor of each relative link."""
    links = re.findall(r"\]\(([^):#\s]*)#?([\w-]*)\)", read_prose(path))
    return [((path.parent / (name or path.name)).resolve(), anchor) for name, anchor in links]


def find_broken_links(path):
    return [
        f"{path.name}: {target.name}#{anchor}"
        for target, anchor in list_links(path)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
