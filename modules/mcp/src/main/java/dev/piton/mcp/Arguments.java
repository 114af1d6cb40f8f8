package dev.piton.mcp;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Revision;
import dev.piton.api.query.PageRequest;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The arguments of a call, or one object among them. They already fit the tool's schema. */
record Arguments(JsonNode values) {
  @Nullable String findText(String name) {
    return values.hasNonNull(name) ? values.get(name).asString() : null;
  }

  String getText(String name) {
    String text = findText(name);
    if (text == null) {
      throw PitonException.invalidRequest("argument=" + name + " is required");
    }
    return text;
  }

  boolean getFlag(String name) {
    return values.path(name).asBoolean(false);
  }

  int getCount(String name, int defaultCount) {
    return values.hasNonNull(name) ? values.get(name).asInt() : defaultCount;
  }

  List<String> getTexts(String name) {
    return values.path(name).valueStream().map(JsonNode::asString).toList();
  }

  List<RepositoryPath> getPaths(String name) {
    return getTexts(name).stream().map(RepositoryPath::parseSelector).toList();
  }

  List<Arguments> getObjects(String name) {
    return values.path(name).valueStream().map(Arguments::new).toList();
  }

  RepositoryPath getPath() {
    return RepositoryPath.parseSelector(getText("path"));
  }

  /** Defaults to main. */
  Revision getRevision(String name) {
    return Revision.parse(requireNonNullElse(findText(name), "main"));
  }

  PageRequest getPage(int defaultLimit) {
    return new PageRequest(getCount("limit", defaultLimit), findText("cursor"));
  }
}
