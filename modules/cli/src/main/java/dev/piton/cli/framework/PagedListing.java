package dev.piton.cli.framework;

import dev.piton.api.RequestContext;
import dev.piton.api.query.Continuable;
import dev.piton.api.query.PageRequest;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Prints all pages of a query as one result, holding one page in memory.
 *
 * @param itemsField the name of the items in the page's JSON
 * @param maxItemCount at least 1; no page is requested beyond it
 */
public record PagedListing<P extends Continuable, T>(
    Function<PageRequest, P> query,
    String itemsField,
    Function<P, List<T>> items,
    int pageSize,
    long maxItemCount) {

  public static <P extends Continuable, T> PagedListing<P, T> of(
      Function<PageRequest, P> query, String itemsField, Function<P, List<T>> items) {
    return new PagedListing<>(query, itemsField, items, PageRequest.MAX_LIMIT, Long.MAX_VALUE);
  }

  /** Prints the JSON of the HTTP API, with the items of every page and without {@code next}. */
  public void printJson(Output output) {
    printJson(output, JsonGenerator::writePOJO);
  }

  public void printJson(Output output, BiConsumer<JsonGenerator, T> itemWriter) {
    // After a failure the generator is not closed, since that would complete a partial document.
    JsonGenerator generator = CommandJson.MAPPER.createGenerator(output.getStream());
    visitItems(
        output,
        firstPage -> writeHeader(generator, firstPage),
        item -> itemWriter.accept(generator, item));
    generator.writeEndArray().writeEndObject().close();
    output.print("\n");
  }

  public void printText(Output output, Function<T, String> itemFormatter) {
    printText(output, _ -> "", itemFormatter);
  }

  /** Prints the header of the first page, then each item with a line feed. */
  public void printText(
      Output output, Function<P, String> headerFormatter, Function<T, String> itemFormatter) {
    visitItems(
        output,
        firstPage -> output.print(headerFormatter.apply(firstPage)),
        item -> output.printLine(itemFormatter.apply(item)));
  }

  private void writeHeader(JsonGenerator generator, P page) {
    generator.writeStartObject();
    for (Map.Entry<String, JsonNode> field : CommandJson.MAPPER.valueToTree(page).properties()) {
      if (!field.getKey().equals(itemsField) && !field.getKey().equals("next")) {
        generator.writePOJOProperty(field.getKey(), field.getValue());
      }
    }
    generator.writeArrayPropertyStart(itemsField);
  }

  public void visitItems(Output output, Consumer<P> firstPageVisitor, Consumer<T> itemVisitor) {
    long remainingCount = maxItemCount;
    String cursor = null;
    do {
      if (cursor != null) {
        output.reportProgress();
      }
      PageRequest request = new PageRequest((int) Math.min(pageSize, remainingCount), cursor);
      P page = RequestContext.getCurrent().computeWithMemory(() -> query.apply(request));
      if (cursor == null) {
        firstPageVisitor.accept(page);
      }
      List<T> pageItems = items.apply(page);
      pageItems.forEach(itemVisitor);
      remainingCount -= pageItems.size();
      cursor = page.next();
    } while (cursor != null && remainingCount > 0);
  }
}
